//go:build !purego

#include "textflag.h"

// ROUND adds a word of x times y to the sum in t0 to t4, clears t0 by a multiple of p, and leaves the sum in t1 to t4 and t0.
// SI has x, DI has y, and R13 the highest word of p.
#define ROUND(word, t0, t1, t2, t3, t4) \
	MOVQ  word(SI), DX;   \
	XORL  CX, CX;         \
	MULXQ 0(DI), AX, BX;  \
	ADOXQ AX, t0;         \
	ADCXQ BX, t1;         \
	MULXQ 8(DI), AX, BX;  \
	ADOXQ AX, t1;         \
	ADCXQ BX, t2;         \
	MULXQ 16(DI), AX, BX; \
	ADOXQ AX, t2;         \
	ADCXQ BX, t3;         \
	MULXQ 24(DI), AX, BX; \
	ADOXQ AX, t3;         \
	ADCXQ BX, t4;         \
	ADOXQ CX, t4;         \
	MOVQ  t0, DX;         \
	MULXQ R13, AX, BX;    \
	SHLQ  $32, t0;        \
	SHRQ  $32, DX;        \
	ADDQ  t0, t1;         \
	ADCQ  DX, t2;         \
	ADCQ  AX, t3;         \
	ADCQ  BX, t4;         \
	MOVQ  CX, t0;         \
	ADCQ  CX, t0

// func fieldMul(z, x, y *fp.Element)
TEXT ·fieldMul(SB), NOSPLIT, $0-24
	CMPB ·hasADX(SB), $0
	JEQ  plain
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	MOVQ $0xffffffff00000001, R13
	XORL R8, R8
	XORL R9, R9
	XORL R10, R10
	XORL R11, R11
	XORL R12, R12
	ROUND(0, R8, R9, R10, R11, R12)
	ROUND(8, R9, R10, R11, R12, R8)
	ROUND(16, R10, R11, R12, R8, R9)
	ROUND(24, R11, R12, R8, R9, R10)

	// The sum is in R12 and R8 to R11. Take p from it, unless that borrows.
	MOVQ    R12, AX
	MOVQ    R8, BX
	MOVQ    R9, CX
	MOVQ    R10, DX
	MOVL    $0xffffffff, SI
	SUBQ    $-1, AX
	SBBQ    SI, BX
	SBBQ    $0, CX
	SBBQ    R13, DX
	SBBQ    $0, R11
	CMOVQCS R12, AX
	CMOVQCS R8, BX
	CMOVQCS R9, CX
	CMOVQCS R10, DX
	MOVQ    z+0(FP), DI
	MOVQ    AX, 0(DI)
	MOVQ    BX, 8(DI)
	MOVQ    CX, 16(DI)
	MOVQ    DX, 24(DI)
	RET

plain:
	JMP ·plainFieldMul(SB)
