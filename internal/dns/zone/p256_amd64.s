//go:build !purego

#include "textflag.h"

// These are the operations on [lanes]: see p256_amd64.go. In limbs of 52 bits,
// p+1 is 0, 2^44, 0, 2^36 and 2^48-2^16.

#define MASK Z16
#define P1   Z17
#define P3   Z18
#define P4   Z19
#define T    Z20

#define CONSTANT(value, z) MOVQ $(value), AX; VPBROADCASTQ AX, z

#define LOAD(from, a, b, c, d, e) \
	VMOVDQU64 0(from), a; VMOVDQU64 64(from), b; VMOVDQU64 128(from), c; VMOVDQU64 192(from), d; VMOVDQU64 256(from), e

#define STORE(a, b, c, d, e, to) \
	VMOVDQU64 a, 0(to); VMOVDQU64 b, 64(to); VMOVDQU64 c, 128(to); VMOVDQU64 d, 192(to); VMOVDQU64 e, 256(to)

// The limbs may be negative, but not the whole number.
#define CARRY1(low, high) VPSRAQ $52, low, T; VPADDQ T, high, high; VPANDQ MASK, low, low
#define CARRY(a, b, c, d, e) CARRY1(a, b); CARRY1(b, c); CARRY1(c, d); CARRY1(d, e)

// PRODUCT adds x·y to two limbs. It reads only the low 52 bits of each factor.
#define PRODUCT(x, y, low, high) VPMADD52LUQ x, y, low; VPMADD52HUQ x, y, high

// ROW adds one limb of x, times all of y, which is in Z10 to Z14.
#define ROW(limb, a, b, c, d, e, f) \
	VMOVDQU64 (64*limb)(SI), T; \
	PRODUCT(T, Z10, a, b); PRODUCT(T, Z11, b, c); PRODUCT(T, Z12, c, d); PRODUCT(T, Z13, d, e); PRODUCT(T, Z14, e, f)

// REDUCE adds m·p, where m is the low 52 bits of a. That is m·(p+1) - m, so only a carry is left of a.
#define REDUCE(a, b, c, d, e, f) \
	VPSRLQ $52, a, T; VPADDQ T, b, b; \
	PRODUCT(a, P1, b, c); PRODUCT(a, P3, d, e); PRODUCT(a, P4, e, f)

#define CLEAR(a, b, c, d, e) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e

// func mulLanes(z, x, y *lanes)
TEXT ·mulLanes(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	CONSTANT((1<<52)-1, MASK)
	CONSTANT(1<<44, P1)
	CONSTANT(1<<36, P3)
	CONSTANT((1<<48)-(1<<16), P4)
	LOAD(DX, Z10, Z11, Z12, Z13, Z14)
	CLEAR(Z0, Z1, Z2, Z3, Z4)
	CLEAR(Z5, Z6, Z7, Z8, Z9)
	ROW(0, Z0, Z1, Z2, Z3, Z4, Z5)
	ROW(1, Z1, Z2, Z3, Z4, Z5, Z6)
	ROW(2, Z2, Z3, Z4, Z5, Z6, Z7)
	ROW(3, Z3, Z4, Z5, Z6, Z7, Z8)
	ROW(4, Z4, Z5, Z6, Z7, Z8, Z9)
	REDUCE(Z0, Z1, Z2, Z3, Z4, Z5)
	REDUCE(Z1, Z2, Z3, Z4, Z5, Z6)
	REDUCE(Z2, Z3, Z4, Z5, Z6, Z7)
	REDUCE(Z3, Z4, Z5, Z6, Z7, Z8)
	REDUCE(Z4, Z5, Z6, Z7, Z8, Z9)
	CARRY(Z5, Z6, Z7, Z8, Z9)
	STORE(Z5, Z6, Z7, Z8, Z9, DI)
	VZEROUPPER
	RET

// func subLanes(z, x, y *lanes)
TEXT ·subLanes(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	CONSTANT((1<<52)-1, MASK)
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	VPSUBQ 0(DX), Z0, Z0
	VPSUBQ 64(DX), Z1, Z1
	VPSUBQ 128(DX), Z2, Z2
	VPSUBQ 192(DX), Z3, Z3
	VPSUBQ 256(DX), Z4, Z4

	// With 2p added, it is between 0 and 4p.
	CONSTANT(2, T)
	VPSUBQ T, Z0, Z0
	CONSTANT(1<<45, T)
	VPADDQ T, Z1, Z1
	CONSTANT(1<<37, T)
	VPADDQ T, Z3, Z3
	CONSTANT((1<<49)-(1<<17), T)
	VPADDQ T, Z4, Z4
	CARRY(Z0, Z1, Z2, Z3, Z4)

	// Each 2^256 in it gives way to 2^256 - p, which is 2^224 - 2^192 - 2^96 + 1.
	VPSRLQ $48, Z4, Z5
	CONSTANT((1<<48)-1, T)
	VPANDQ T, Z4, Z4
	VPSLLQ $16, Z5, T
	VPADDQ T, Z4, Z4
	VPSLLQ $36, Z5, T
	VPSUBQ T, Z3, Z3
	VPSLLQ $44, Z5, T
	VPSUBQ T, Z1, Z1
	VPADDQ Z5, Z0, Z0
	CARRY(Z0, Z1, Z2, Z3, Z4)
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

#define PREFETCH(lane) MOVQ (8*lane)(SI), AX; PREFETCHT0 0(AX); PREFETCHT0 79(AX)

// func prefetchLanes(t *laneTerms)
TEXT ·prefetchLanes(SB), NOSPLIT, $0-8
	MOVQ t+0(FP), SI
	PREFETCH(0); PREFETCH(1); PREFETCH(2); PREFETCH(3)
	PREFETCH(4); PREFETCH(5); PREFETCH(6); PREFETCH(7)
	RET
