// Macros for eight numbers modulo p = 2^255-19, each with five limbs in radix 2^51.
//
// A reduced limb is below 2^52, so that IFMA reads all its bits. The limbs of an unreduced product are below
// 300*2^52 < 2^61. Z0-Z4 hold the left operand and then the result, and Z5-Z9 the right operand. Z10-Z27 are scratch.

// The bias is 2^11*p. Each limb exceeds that of an unreduced product, and is below 2^62.
#define LOWEST_BIAS Z28
#define OTHER_BIAS  Z29
#define MASK        Z30
#define NINETEEN    Z31

#define BROADCAST(value, vector) \
	MOVQ         $value, DX; \
	VPBROADCASTQ DX, vector

#define LOAD_CONSTANTS \
	BROADCAST(0x3fffffffffff6800, LOWEST_BIAS); \
	BROADCAST(0x3ffffffffffff800, OTHER_BIAS);  \
	BROADCAST(0x7ffffffffffff, MASK);           \
	BROADCAST(19, NINETEEN)

// LOAD_TWICE_P gives the lowest limb of 2p, and each of its others.
#define LOAD_TWICE_P(lowest, other) \
	BROADCAST(0xfffffffffffda, lowest); \
	BROADCAST(0xffffffffffffe, other)

#define LOAD_LIMBS(offset, pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 (offset+0)(pointer), l0;   \
	VMOVDQU64 (offset+64)(pointer), l1;  \
	VMOVDQU64 (offset+128)(pointer), l2; \
	VMOVDQU64 (offset+192)(pointer), l3; \
	VMOVDQU64 (offset+256)(pointer), l4

#define STORE_LIMBS(l0, l1, l2, l3, l4, offset, pointer) \
	VMOVDQU64 l0, (offset+0)(pointer);   \
	VMOVDQU64 l1, (offset+64)(pointer);  \
	VMOVDQU64 l2, (offset+128)(pointer); \
	VMOVDQU64 l3, (offset+192)(pointer); \
	VMOVDQU64 l4, (offset+256)(pointer)

#define LOAD_LEFT(offset, pointer)   LOAD_LIMBS(offset, pointer, Z0, Z1, Z2, Z3, Z4)
#define LOAD_RIGHT(offset, pointer)  LOAD_LIMBS(offset, pointer, Z5, Z6, Z7, Z8, Z9)
#define STORE_LEFT(offset, pointer)  STORE_LIMBS(Z0, Z1, Z2, Z3, Z4, offset, pointer)
#define STORE_RIGHT(offset, pointer) STORE_LIMBS(Z5, Z6, Z7, Z8, Z9, offset, pointer)

// APPLY combines each limb of the left operand with another value.
#define APPLY(instruction, o0, o1, o2, o3, o4) \
	instruction o0, Z0, Z0; \
	instruction o1, Z1, Z1; \
	instruction o2, Z2, Z2; \
	instruction o3, Z3, Z3; \
	instruction o4, Z4, Z4

// CARRY_LIMBS reduces limbs below 2^n to limbs below 2^51 + 19*2^(n-51). It uses 2^255 = 19 (mod p).
#define CARRY_LIMBS(l0, l1, l2, l3, l4) \
	VPSRLQ      $51, l4, Z14;      \
	VPSRLQ      $51, l0, Z10;      \
	VPSRLQ      $51, l1, Z11;      \
	VPSRLQ      $51, l2, Z12;      \
	VPSRLQ      $51, l3, Z13;      \
	VPANDQ      MASK, l0, l0;      \
	VPANDQ      MASK, l1, l1;      \
	VPANDQ      MASK, l2, l2;      \
	VPANDQ      MASK, l3, l3;      \
	VPANDQ      MASK, l4, l4;      \
	VPMADD52LUQ NINETEEN, Z14, l0; \
	VPADDQ      Z10, l1, l1;       \
	VPADDQ      Z11, l2, l2;       \
	VPADDQ      Z12, l3, l3;       \
	VPADDQ      Z13, l4, l4

#define CARRY_LEFT  CARRY_LIMBS(Z0, Z1, Z2, Z3, Z4)
#define CARRY_RIGHT CARRY_LIMBS(Z5, Z6, Z7, Z8, Z9)

#define CLEAR(v0, v1, v2, v3, v4) \
	VPXORQ v0, v0, v0; \
	VPXORQ v1, v1, v1; \
	VPXORQ v2, v2, v2; \
	VPXORQ v3, v3, v3; \
	VPXORQ v4, v4, v4

// Z10-Z19 hold the ten columns of a product. A column sums the low 52 bits of its limb products. Their high bits
// count twice in the next column, because the radix is 2^51. Each column stays below 15*2^52.
#define LOW(left, right, column)  VPMADD52LUQ left, right, column
#define HIGH(left, right, column) VPMADD52HUQ left, right, column
#define TWICE(column)             VPADDQ column, column, column

#define FOLD_COLUMN(low, high, limb) \
	VPMULLQ NINETEEN, high, high; \
	VPADDQ  high, low, limb

// FOLD gives the unreduced product.
#define FOLD(l0, l1, l2, l3, l4) \
	FOLD_COLUMN(Z14, Z19, l4); \
	FOLD_COLUMN(Z13, Z18, l3); \
	FOLD_COLUMN(Z12, Z17, l2); \
	FOLD_COLUMN(Z11, Z16, l1); \
	FOLD_COLUMN(Z10, Z15, l0)

// MULTIPLY_ROW adds the products of one limb with the right operand to five columns, and to their high sums.
#define MULTIPLY_ROW(limb, c0, c1, c2, c3, c4, h0, h1, h2, h3, h4) \
	HIGH(limb, Z5, h0); HIGH(limb, Z6, h1); HIGH(limb, Z7, h2); HIGH(limb, Z8, h3); HIGH(limb, Z9, h4); \
	LOW(limb, Z5, c0); LOW(limb, Z6, c1); LOW(limb, Z7, c2); LOW(limb, Z8, c3); LOW(limb, Z9, c4)

#define ADD_HIGH_SUM(high, column) \
	TWICE(high); \
	VPADDQ high, column, column

// MULTIPLY takes reduced operands, keeps the right one, and gives an unreduced product.
#define MULTIPLY \
	CLEAR(Z10, Z11, Z12, Z13, Z14);                                       \
	CLEAR(Z20, Z21, Z22, Z23, Z24);                                       \
	MULTIPLY_ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z20, Z21, Z22, Z23, Z24);   \
	VPXORQ Z15, Z15, Z15; VPXORQ Z25, Z25, Z25;                           \
	MULTIPLY_ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z21, Z22, Z23, Z24, Z25);   \
	VPXORQ Z16, Z16, Z16; VPXORQ Z26, Z26, Z26;                           \
	MULTIPLY_ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z22, Z23, Z24, Z25, Z26);   \
	VPXORQ Z17, Z17, Z17; VPXORQ Z27, Z27, Z27;                           \
	MULTIPLY_ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z23, Z24, Z25, Z26, Z27);   \
	VPXORQ Z18, Z18, Z18; VPXORQ Z19, Z19, Z19;                           \
	MULTIPLY_ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z24, Z25, Z26, Z27, Z19);   \
	ADD_HIGH_SUM(Z20, Z11); ADD_HIGH_SUM(Z21, Z12); ADD_HIGH_SUM(Z22, Z13); ADD_HIGH_SUM(Z23, Z14); \
	ADD_HIGH_SUM(Z24, Z15); ADD_HIGH_SUM(Z25, Z16); ADD_HIGH_SUM(Z26, Z17); ADD_HIGH_SUM(Z27, Z18); \
	TWICE(Z19);                                                           \
	FOLD(Z0, Z1, Z2, Z3, Z4)

// SQUARE replaces reduced limbs by their unreduced square. A product of two different limbs counts twice, so each
// column first takes what counts four times, and is doubled before each of the other two steps.
#define SQUARE(l0, l1, l2, l3, l4) \
	CLEAR(Z10, Z11, Z12, Z13, Z14);                                                                   \
	CLEAR(Z15, Z16, Z17, Z18, Z19);                                                                   \
	HIGH(l1, l3, Z15); HIGH(l1, l2, Z14); HIGH(l2, l3, Z16); HIGH(l3, l4, Z18); HIGH(l2, l4, Z17);    \
	HIGH(l0, l4, Z15); HIGH(l0, l3, Z14); HIGH(l1, l4, Z16); HIGH(l0, l2, Z13); HIGH(l0, l1, Z12);    \
	TWICE(Z12); TWICE(Z13); TWICE(Z14); TWICE(Z15); TWICE(Z16); TWICE(Z17); TWICE(Z18);               \
	LOW(l1, l4, Z15); LOW(l0, l4, Z14); LOW(l0, l3, Z13); LOW(l2, l4, Z16); LOW(l3, l4, Z17);         \
	LOW(l2, l3, Z15); LOW(l1, l3, Z14); LOW(l1, l2, Z13); LOW(l0, l2, Z12); LOW(l0, l1, Z11);         \
	HIGH(l2, l2, Z15); HIGH(l4, l4, Z19); HIGH(l3, l3, Z17); HIGH(l1, l1, Z13); HIGH(l0, l0, Z11);    \
	TWICE(Z11); TWICE(Z12); TWICE(Z13); TWICE(Z14); TWICE(Z15);                                       \
	TWICE(Z16); TWICE(Z17); TWICE(Z18); TWICE(Z19);                                                   \
	LOW(l2, l2, Z14); LOW(l3, l3, Z16); LOW(l4, l4, Z18); LOW(l1, l1, Z12); LOW(l0, l0, Z10);         \
	FOLD(l0, l1, l2, l3, l4)
