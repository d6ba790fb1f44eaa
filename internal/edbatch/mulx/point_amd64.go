//go:build !purego

package mulx

// Point has the extended coordinates x/z and y/z, with t = xy/z.
type Point struct {
	x, y, z, t element
}

// Identity is the neutral element.
var Identity = Point{y: one, z: one}

// addend is a point with z = 1, in the form that an addition reads.
type addend struct {
	yPlusX, yMinusX, twiceDT element
}

// negationOffset makes addToPoint subtract. Any other call passes 0.
const negationOffset = 32

// addToPoint is correct for all points of the curve, also for equal ones.
//
//go:noescape
func addToPoint(total *Point, added *addend, negationOffset uintptr)

//go:noescape
func prefetchAddend(fetched *addend)

// setPoint requires that source has z = 1.
func (a *addend) setPoint(source *Point) {
	addElements(&a.yPlusX, &source.y, &source.x)
	subtractElements(&a.yMinusX, &source.y, &source.x)
	multiplyElements(&a.twiceDT, &source.x, &source.y)
	multiplyElements(&a.twiceDT, &a.twiceDT, &curveD)
	addElements(&a.twiceDT, &a.twiceDT, &a.twiceDT)
}

// doublePoint follows RFC 8032, section 5.1.4.
func (p *Point) doublePoint() {
	var a, b, c, e, f, g, h element
	multiplyElements(&a, &p.x, &p.x)
	multiplyElements(&b, &p.y, &p.y)
	multiplyElements(&c, &p.z, &p.z)
	addElements(&c, &c, &c)
	addElements(&h, &a, &b)
	addElements(&e, &p.x, &p.y)
	multiplyElements(&e, &e, &e)
	subtractElements(&e, &h, &e)
	subtractElements(&g, &a, &b)
	addElements(&f, &c, &g)
	multiplyElements(&p.x, &e, &f)
	multiplyElements(&p.y, &g, &h)
	multiplyElements(&p.t, &e, &h)
	multiplyElements(&p.z, &f, &g)
}

// NormalizePoints divides the coordinates of each point by its z, with one inversion for all.
func NormalizePoints(all []Point) {
	// Meanwhile, t holds the product of the z of all earlier points.
	product := one
	for index := range all {
		all[index].t = product
		multiplyElements(&product, &product, &all[index].z)
	}
	inverse := invertElement(&product)
	for index := len(all) - 1; index >= 0; index-- {
		p := &all[index]
		multiplyElements(&p.t, &p.t, &inverse)
		multiplyElements(&inverse, &inverse, &p.z)
		multiplyElements(&p.x, &p.x, &p.t)
		multiplyElements(&p.y, &p.y, &p.t)
		multiplyElements(&p.t, &p.x, &p.y)
		p.z = one
	}
}

// HasEncoding reports whether encoded is the canonical encoding of a result of NormalizePoints.
func (p *Point) HasEncoding(encoded *[32]byte) bool {
	expected := reduceElement(p.y)
	expected[3] |= reduceElement(p.x)[0] << 63
	return decodeElement(encoded) == expected
}

// decodePoint accepts the encodings that ZIP-215 does: also a y of p or more, and an x of 0 with either sign.
func decodePoint(encoded *[32]byte) (decoded Point, isValid bool) {
	y := decodeElement(encoded)
	sign := y[3] >> 63
	y[3] &^= topBit

	// x² = u/v. A root of that or of its negation is u·(uv)^((p-5)/8).
	var u, v, product element
	multiplyElements(&u, &y, &y)
	multiplyElements(&v, &u, &curveD)
	subtractElements(&u, &u, &one)
	addElements(&v, &v, &one)
	multiplyElements(&product, &u, &v)
	x := raiseToRootExponent(&product)
	multiplyElements(&x, &x, &u)
	isRoot := func() bool {
		multiplyElements(&product, &x, &x)
		multiplyElements(&product, &product, &v)
		return reduceElement(product) == reduceElement(u)
	}
	if !isRoot() {
		if multiplyElements(&x, &x, &sqrtMinusOne); !isRoot() {
			return Point{}, false
		}
	}
	if reduceElement(x)[0]&1 != sign {
		subtractElements(&x, &zero, &x)
	}
	multiplyElements(&product, &x, &y)
	return Point{x: x, y: y, z: one, t: product}, true
}
