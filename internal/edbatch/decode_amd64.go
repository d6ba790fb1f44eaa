//go:build !purego

package edbatch

// groupSize is the number of points that a decoder takes at a time.
const groupSize = len(elementPair{}) * laneCount

// decoder follows RFC 8032, section 5.1.3, but accepts a y from p on and a sign bit on x = 0, as ZIP-215 requires.
// It computes x as a square root of u/v = (y²-1)/(dy²+1).
type decoder struct {
	decoded                                  [len(elementPair{})]points
	u, v, base, power, ones5, ones10, ones50 elementPair
	shifted                                  elementPair
}

// decodePoints puts the points of up to groupSize terms into the first lanes of decoded, and the identity into the
// other lanes of the last vector that it uses.
func (d *decoder) decodePoints(terms []term) (areValid bool) {
	vectorCount := (len(terms) + laneCount - 1) / laneCount
	for index := range vectorCount {
		decoded, u, v := &d.decoded[index], &d.u[index], &d.v[index]
		*decoded = *identity
		for lane := range min(laneCount, len(terms)-index*laneCount) {
			decoded.y.setLane(lane, decodeLimbs((*[pointSize]byte)(&terms[index*laneCount+lane].point)))
		}
		multiplyElements(u, &decoded.y, &decoded.y)
		multiplyElements(v, u, curveD)
		subtractElements(u, u, one)
		addElements(v, v, one)
		multiplyElements(&d.base[index], u, v)
	}
	d.raiseToRootExponent()
	for index := range vectorCount {
		if hasRoots := d.solveForX(index); !hasRoots {
			return false
		}
		d.applySigns(&d.decoded[index], terms[index*laneCount:min((index+1)*laneCount, len(terms))])
	}
	return true
}

// raiseToRootExponent sets power to base^((p-5)/8), whose exponent is 250 ones, a zero and a one.
func (d *decoder) raiseToRootExponent() {
	// appendBits puts the bitCount bits of low's exponent after those of high's.
	appendBits := func(joined, high *elementPair, bitCount int, low *elementPair) {
		squareRepeatedly(&d.shifted, high, bitCount)
		for index := range joined {
			multiplyElements(&joined[index], &d.shifted[index], &low[index])
		}
	}
	power, base := &d.power, &d.base
	appendBits(power, base, 1, base)
	appendBits(power, power, 2, power)
	appendBits(&d.ones5, power, 1, base)
	appendBits(&d.ones10, &d.ones5, 5, &d.ones5)
	appendBits(power, &d.ones10, 10, &d.ones10)
	appendBits(power, power, 20, power)
	appendBits(&d.ones50, power, 10, &d.ones10)
	appendBits(power, &d.ones50, 50, &d.ones50)
	appendBits(power, power, 100, power)
	appendBits(power, power, 50, &d.ones50)
	appendBits(power, power, 2, base)
}

// solveForX completes the square roots of one vector, and reports whether every lane has one.
func (d *decoder) solveForX(index int) (hasRoots bool) {
	x, u, square, scratch := &d.decoded[index].x, &d.u[index], &d.shifted[0], &d.shifted[1]
	// If u/v is a square, the candidate x = u(uv)^((p-5)/8) gives vx² = ±u.
	multiplyElements(x, &d.power[index], u)
	multiplyElements(square, x, x)
	multiplyElements(square, square, &d.v[index])
	subtractElements(scratch, square, u)
	solvedLanes := scratch.findZeroLanes()
	addElements(scratch, square, u)
	negatedLanes := scratch.findZeroLanes()

	multiplyElements(scratch, x, sqrtMinusOne)
	for lane := range laneCount {
		if negatedLanes&(1<<lane) != 0 {
			x.setLane(lane, scratch.getLane(lane))
		}
	}
	return solvedLanes|negatedLanes == allLanes
}

// applySigns selects the root that each term names, and sets t.
func (d *decoder) applySigns(decoded *points, terms []term) {
	negatedX := &d.shifted[0]
	subtractElements(negatedX, zero, &decoded.x)
	for lane := range terms {
		signBit := uint64(terms[lane].point[pointSize-1] >> 7)
		if decoded.x.reduceLane(lane)[0]&1 != signBit {
			decoded.x.setLane(lane, negatedX.getLane(lane))
		}
	}
	multiplyElements(&decoded.t, &decoded.x, &decoded.y)
}

// invertElements computes base^(p-2), which is base^((p-5)/8 · 8 + 3). inverse must not be base.
func (d *decoder) invertElements(inverse, base *elements) {
	d.base[0] = *base
	d.raiseToRootExponent()
	squareRepeatedly(&d.power, &d.power, 3)
	*inverse = d.power[0]
	for range 3 {
		multiplyElements(inverse, inverse, base)
	}
}
