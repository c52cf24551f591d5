//go:build !purego

#include "textflag.h"

// The prime, in limbs of 52 bits.
DATA modulus<>+0(SB)/8, $0xeffffffffaaab
DATA modulus<>+8(SB)/8, $0xfeb153ffffb9f
DATA modulus<>+16(SB)/8, $0x6b0f6241eabff
DATA modulus<>+24(SB)/8, $0x12bf6730d2a0f
DATA modulus<>+32(SB)/8, $0x764774b84f385
DATA modulus<>+40(SB)/8, $0x1ba7b6434bacd
DATA modulus<>+48(SB)/8, $0x1ea397fe69a4b
DATA modulus<>+56(SB)/8, $0x000000001a011
GLOBL modulus<>(SB), RODATA|NOPTR, $64

#define LIMB_MASK $0xfffffffffffff
#define MINUS_INVERSE $0x3fffcfffcfffd // -1/p mod 2^52
#define RECIPROCAL $10322792 // 2^40 over the prime's top limb

// EACH does something with the offset of each limb, and its register among Z16 to Z23.
#define EACH(DO) \
	DO(0, Z16); DO(1, Z17); DO(2, Z18); DO(3, Z19); DO(4, Z20); DO(5, Z21); DO(6, Z22); DO(7, Z23)

#define LOAD_MODULUS(i, z) VPBROADCASTQ modulus<>+8*i(SB), z
#define CLEAR(i, z) VPXORQ z, z, z

// MULADD adds the product of Z24 and the number in Z16 to Z23 to nine limbs.
#define MULADD(t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VPMADD52LUQ Z16, Z24, t0; VPMADD52HUQ Z16, Z24, t1; \
	VPMADD52LUQ Z17, Z24, t1; VPMADD52HUQ Z17, Z24, t2; \
	VPMADD52LUQ Z18, Z24, t2; VPMADD52HUQ Z18, Z24, t3; \
	VPMADD52LUQ Z19, Z24, t3; VPMADD52HUQ Z19, Z24, t4; \
	VPMADD52LUQ Z20, Z24, t4; VPMADD52HUQ Z20, Z24, t5; \
	VPMADD52LUQ Z21, Z24, t5; VPMADD52HUQ Z21, Z24, t6; \
	VPMADD52LUQ Z22, Z24, t6; VPMADD52HUQ Z22, Z24, t7; \
	VPMADD52LUQ Z23, Z24, t7; VPMADD52HUQ Z23, Z24, t8

// CARRY moves what is above 52 bits from one limb to the next, and stores the first. Z31 has the mask.
#define CARRY(i, low, high) \
	VPSRAQ $52, low, Z24; VPADDQ Z24, high, high; VPANDQ Z31, low, low; VMOVDQU64 low, 64*i(DI)

#define STORE(t0, t1, t2, t3, t4, t5, t6, t7) \
	MOVQ LIMB_MASK, AX; VPBROADCASTQ AX, Z31; \
	CARRY(0, t0, t1); CARRY(1, t1, t2); CARRY(2, t2, t3); CARRY(3, t3, t4); \
	CARRY(4, t4, t5); CARRY(5, t5, t6); CARRY(6, t6, t7); VMOVDQU64 t7, 64*7(DI)

#define PICK_RIGHT(i, z) VMOVDQU64 64*i(R9), z; VPERMT2Q 512+64*i(R9), Z26, z

#define MULTIPLY(i, t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VPERMQ 64*i(R8), Z25, Z24; MULADD(t0, t1, t2, t3, t4, t5, t6, t7, t8)

// REDUCE is one step of Montgomery's reduction, which clears t0.
#define REDUCE(t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VPXORQ Z24, Z24, Z24; VPMADD52LUQ Z30, t0, Z24; \
	MULADD(t0, t1, t2, t3, t4, t5, t6, t7, t8); \
	VPSRLQ $52, t0, t0; VPADDQ t0, t1, t1

// func dot(dst, a0 *vector, b0 *[2]vector, a1 *vector, b1 *[2]vector, products []product)
TEXT ·dot(SB), NOSPLIT, $0-64
	MOVQ dst+0(FP), DI
	MOVQ a0+8(FP), R8
	MOVQ b0+16(FP), R9
	MOVQ a1+24(FP), R10
	MOVQ b1+32(FP), R11
	MOVQ products_base+40(FP), SI
	MOVQ products_len+48(FP), CX
	ADDQ CX, CX // each product is taken of a0 and b0, and then of a1 and b1
	CLEAR(0, Z0); CLEAR(0, Z1); CLEAR(0, Z2); CLEAR(0, Z3)
	CLEAR(0, Z4); CLEAR(0, Z5); CLEAR(0, Z6); CLEAR(0, Z7)
	CLEAR(0, Z8); CLEAR(0, Z9); CLEAR(0, Z10); CLEAR(0, Z11)
	CLEAR(0, Z12); CLEAR(0, Z13); CLEAR(0, Z14); CLEAR(0, Z15)

next:
	VMOVDQU64 (SI), Z25
	VMOVDQU64 64(SI), Z26
	EACH(PICK_RIGHT)
	MULTIPLY(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8)
	MULTIPLY(1, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	MULTIPLY(2, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	MULTIPLY(3, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	MULTIPLY(4, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	MULTIPLY(5, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	MULTIPLY(6, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	MULTIPLY(7, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	XCHGQ R8, R10
	XCHGQ R9, R11
	DECQ  CX
	TESTQ $1, CX
	JNZ   next
	ADDQ  $128, SI
	TESTQ CX, CX
	JNZ   next

	EACH(LOAD_MODULUS)
	MOVQ         MINUS_INVERSE, AX
	VPBROADCASTQ AX, Z30
	REDUCE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8)
	REDUCE(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	REDUCE(Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	REDUCE(Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	REDUCE(Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	REDUCE(Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	REDUCE(Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	REDUCE(Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	STORE(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	VZEROUPPER
	RET

// On some processors VPMULLQ waits for its destination, so that is also its source.
#define ADD_TERM(i, z) VPERMQ 64*i(R8), Z25, Z24; VPMULLQ Z26, Z24, Z24; VPADDQ Z24, z, z
#define TAKE_MODULUS(i, z) LOAD_MODULUS(i, Z24); VPMULLQ Z26, Z24, Z24; VPSUBQ Z24, z, z

// func sum(dst *vector, sources *[maxTerms]*vector, terms []term)
TEXT ·sum(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ sources+8(FP), BX
	MOVQ terms_base+16(FP), SI
	MOVQ terms_len+24(FP), CX
	EACH(CLEAR)

next:
	MOVQ      (BX), R8
	VMOVDQU64 (SI), Z25
	VMOVDQU64 64(SI), Z26
	EACH(ADD_TERM)
	ADDQ      $8, BX
	ADDQ      $128, SI
	DECQ      CX
	JNZ       next

	// The top limb shows how many times the sum holds p, to within a hundredth. All but one of those are taken away.
	MOVQ         RECIPROCAL, AX
	VPBROADCASTQ AX, Z26
	VPMULLQ      Z23, Z26, Z26
	VPSRAQ       $40, Z26, Z26
	MOVQ         $1, AX
	VPBROADCASTQ AX, Z24
	VPSUBQ       Z24, Z26, Z26
	EACH(TAKE_MODULUS)
	STORE(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	VZEROUPPER
	RET
