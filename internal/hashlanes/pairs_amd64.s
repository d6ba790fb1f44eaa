//go:build !purego

#include "textflag.h"

// Each of the two messages has its state in two registers, as ABEF and CDGH from the highest word down, and 16 words
// of its schedule in four. SHA256RNDS2 reads X0. The rounds of one message fill the latency of the other's.

#define REVERSE_WORDS X14

#define LOAD_BLOCK(source, w0, w1, w2, w3) \
	MOVOU  0(source), w0     \
	MOVOU  16(source), w1    \
	MOVOU  32(source), w2    \
	MOVOU  48(source), w3    \
	PSHUFB REVERSE_WORDS, w0 \
	PSHUFB REVERSE_WORDS, w1 \
	PSHUFB REVERSE_WORDS, w2 \
	PSHUFB REVERSE_WORDS, w3 \
	ADDQ   $64, source

#define FOUR_ROUNDS(offset, abef, cdgh, w0) \
	MOVOU       offset(BX), X0 \
	PADDD       w0, X0         \
	SHA256RNDS2 X0, abef, cdgh \
	PSHUFD      $0x0e, X0, X0  \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND_SCHEDULE replaces w0 by the four words that follow w3.
#define EXTEND_SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0      \
	MOVO       w3, X13     \
	PALIGNR    $4, w2, X13 \
	PADDD      X13, w0     \
	SHA256MSG2 w3, w0

#define STEP(offset, a0, a1, a2, a3, b0, b1, b2, b3) \
	FOUR_ROUNDS(offset, X1, X2, a0) \
	FOUR_ROUNDS(offset, X7, X8, b0) \
	EXTEND_SCHEDULE(a0, a1, a2, a3) \
	EXTEND_SCHEDULE(b0, b1, b2, b3)

#define SIXTEEN_ROUNDS(offset) \
	STEP((offset+0), X3, X4, X5, X6, X9, X10, X11, X12)  \
	STEP((offset+16), X4, X5, X6, X3, X10, X11, X12, X9) \
	STEP((offset+32), X5, X6, X3, X4, X11, X12, X9, X10) \
	STEP((offset+48), X6, X3, X4, X5, X12, X9, X10, X11)

#define ADD_SAVED_STATE(offset, state) \
	MOVOU offset(SP), X13 \
	PADDD X13, state

// STORE_DIGEST requires that X13 reverses 16 bytes.
#define STORE_DIGEST(offset, abef, cdgh) \
	MOVO       cdgh, X0             \
	PUNPCKHQDQ abef, X0             \
	PUNPCKLQDQ abef, cdgh           \
	PSHUFB     X13, X0              \
	PSHUFB     X13, cdgh            \
	MOVOU      X0, offset(AX)       \
	MOVOU      cdgh, (offset+16)(AX)

// func hashPair(digests *[2][32]byte, messages *byte, blockCount int, constants *[76]uint32)
TEXT ·hashPair(SB), NOSPLIT, $64-32
	MOVQ  messages+8(FP), SI
	MOVQ  blockCount+16(FP), CX
	MOVQ  constants+24(FP), BX
	MOVQ  CX, DI
	SHLQ  $6, DI
	ADDQ  SI, DI
	MOVOU 288(BX), REVERSE_WORDS

	MOVOU      256(BX), X0
	MOVOU      272(BX), X2
	PSHUFD     $0xb1, X0, X0
	PSHUFD     $0xb1, X2, X2
	MOVO       X2, X1
	PUNPCKLQDQ X0, X1
	PUNPCKHQDQ X0, X2
	MOVO       X1, X7
	MOVO       X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	LOAD_BLOCK(SI, X3, X4, X5, X6)
	LOAD_BLOCK(DI, X9, X10, X11, X12)
	SIXTEEN_ROUNDS(0)
	SIXTEEN_ROUNDS(64)
	SIXTEEN_ROUNDS(128)
	FOUR_ROUNDS(192, X1, X2, X3)
	FOUR_ROUNDS(192, X7, X8, X9)
	FOUR_ROUNDS(208, X1, X2, X4)
	FOUR_ROUNDS(208, X7, X8, X10)
	FOUR_ROUNDS(224, X1, X2, X5)
	FOUR_ROUNDS(224, X7, X8, X11)
	FOUR_ROUNDS(240, X1, X2, X6)
	FOUR_ROUNDS(240, X7, X8, X12)
	ADD_SAVED_STATE(0, X1)
	ADD_SAVED_STATE(16, X2)
	ADD_SAVED_STATE(32, X7)
	ADD_SAVED_STATE(48, X8)
	DECQ  CX
	JNZ   block

	MOVQ   digests+0(FP), AX
	PSHUFD $0x1b, REVERSE_WORDS, X13
	STORE_DIGEST(0, X1, X2)
	STORE_DIGEST(32, X7, X8)
	RET
