//go:build !purego

package edbatch

import "encoding/binary"

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is one number modulo p = 2²⁵⁵-19, in radix 2⁵¹ with the lowest limb first.
type limbs [limbCount]uint64

// elements holds one number modulo p in each lane, as one vector for each limb.
//
// Every operation returns limbs below 2⁵¹+2¹⁵, and its output may be one of its inputs. A multiplication accepts
// limbs below 2⁵², of which IFMA reads all bits.
type elements [limbCount][laneCount]uint64

// elementPair holds two independent values, whose operations the processor overlaps.
type elementPair [2]elements

// laneSet has one bit for each lane.
type laneSet uint8

const allLanes laneSet = 1<<laneCount - 1

var (
	zero         = broadcastLimbs(limbs{})
	one          = broadcastLimbs(limbs{1})
	curveD       = broadcastLimbs(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceCurveD  = broadcastLimbs(limbs{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	sqrtMinusOne = broadcastLimbs(limbs{0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

//go:noescape
func addElements(sum, left, right *elements)

//go:noescape
func subtractElements(difference, left, right *elements)

//go:noescape
func multiplyElements(product, left, right *elements)

// squareRepeatedly computes base^(2^count), for a positive count.
//
//go:noescape
func squareRepeatedly(power, base *elementPair, count int)

func broadcastLimbs(value limbs) *elements {
	var broadcast elements
	for lane := range laneCount {
		broadcast.setLane(lane, value)
	}
	return &broadcast
}

// decodeLimbs ignores the highest bit, and accepts numbers from p on.
func decodeLimbs(encoded *[32]byte) limbs {
	return limbs{
		binary.LittleEndian.Uint64(encoded[0:]) & limbMask,
		binary.LittleEndian.Uint64(encoded[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(encoded[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(encoded[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(encoded[24:]) >> 12 & limbMask,
	}
}

func (e *elements) getLane(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *elements) setLane(lane int, value limbs) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

// reduceLane returns the lane's number in [0, p).
func (e *elements) reduceLane(lane int) (reduced limbs) {
	// The number is below 2p. It is at least p exactly if adding 19 carries out of the highest limb.
	carry := uint64(19)
	for index := range e {
		carry = (e[index][lane] + carry) >> limbBits
	}
	carry *= 19
	for index := range e {
		carry += e[index][lane]
		reduced[index] = carry & limbMask
		carry >>= limbBits
	}
	return reduced
}

func (e *elements) findZeroLanes() (lanes laneSet) {
	for lane := range laneCount {
		if e.reduceLane(lane) == (limbs{}) {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// rotateLanes moves each number down by distance lanes.
func (e *elements) rotateLanes(distance int) {
	for index, vector := range *e {
		for lane := range laneCount {
			e[index][lane] = vector[(lane+distance)%laneCount]
		}
	}
}
