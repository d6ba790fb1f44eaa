//go:build !purego

#include "textflag.h"
#include "field_amd64.h"

// func addElements(sum, left, right *elements)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ sum+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD_LEFT(0, AX)
	LOAD_RIGHT(0, BX)
	APPLY(VPADDQ, Z5, Z6, Z7, Z8, Z9)
	CARRY_LEFT
	STORE_LEFT(0, DI)
	VZEROUPPER
	RET

// func subtractElements(difference, left, right *elements)
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ difference+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD_LEFT(0, AX)
	LOAD_RIGHT(0, BX)

	// Each limb of 2p exceeds that of right, so none becomes negative.
	LOAD_TWICE_P(Z10, Z11)
	APPLY(VPADDQ, Z10, Z11, Z11, Z11, Z11)
	APPLY(VPSUBQ, Z5, Z6, Z7, Z8, Z9)
	CARRY_LEFT
	STORE_LEFT(0, DI)
	VZEROUPPER
	RET

// func multiplyElements(product, left, right *elements)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD_LEFT(0, AX)
	LOAD_RIGHT(0, BX)
	MULTIPLY
	CARRY_LEFT
	STORE_LEFT(0, DI)
	VZEROUPPER
	RET

// func squareRepeatedly(power, base *elementPair, count int)
TEXT ·squareRepeatedly(SB), NOSPLIT, $0-24
	MOVQ power+0(FP), DI
	MOVQ base+8(FP), AX
	MOVQ count+16(FP), CX
	LOAD_CONSTANTS
	LOAD_LEFT(0, AX)
	LOAD_RIGHT(320, AX)

square:
	SQUARE(Z0, Z1, Z2, Z3, Z4)
	CARRY_LEFT
	SQUARE(Z5, Z6, Z7, Z8, Z9)
	CARRY_RIGHT
	DECQ CX
	JNZ  square

	STORE_LEFT(0, DI)
	STORE_RIGHT(320, DI)
	VZEROUPPER
	RET
