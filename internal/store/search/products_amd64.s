#include "textflag.h"

// QUARTER widens four float32s of v, and adds their products to four lanes.
#define QUARTER(i, x, dot, squares) \
	VCVTPS2PD   (16*i)(DI), x      \
	VFMADD231PD (32*i)(SI), x, dot \
	VFMADD231PD x, x, squares

// func sumAVX2(s *sums, query *float64, v *byte, rounds int)
TEXT ·sumAVX2(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), AX
	MOVQ query+8(FP), SI
	MOVQ v+16(FP), DI
	MOVQ rounds+24(FP), CX
	VZEROALL

round:
	PREFETCHT0 1024(DI)
	QUARTER(0, Y8, Y0, Y4)
	QUARTER(1, Y9, Y1, Y5)
	QUARTER(2, Y10, Y2, Y6)
	QUARTER(3, Y11, Y3, Y7)
	ADDQ $64, DI
	ADDQ $128, SI
	DECQ CX
	JNZ  round

	VMOVUPD Y0, 0(AX)
	VMOVUPD Y1, 32(AX)
	VMOVUPD Y2, 64(AX)
	VMOVUPD Y3, 96(AX)
	VMOVUPD Y4, 128(AX)
	VMOVUPD Y5, 160(AX)
	VMOVUPD Y6, 192(AX)
	VMOVUPD Y7, 224(AX)
	VZEROUPPER
	RET
