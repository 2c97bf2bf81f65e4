#include "textflag.h"

// func dotCodesAVX2(query *int16, codes *int8, rounds int) int32
TEXT ·dotCodesAVX2(SB), NOSPLIT, $0-28
	MOVQ  query+0(FP), SI
	MOVQ  codes+8(FP), DI
	MOVQ  rounds+16(FP), CX
	VPXOR Y0, Y0, Y0

round:
	PREFETCHT0 4096(DI)
	VPMOVSXBW  (DI), Y1
	VPMOVSXBW  16(DI), Y2
	VPMADDWD   (SI), Y1, Y1
	VPMADDWD   32(SI), Y2, Y2
	VPADDD     Y1, Y2, Y1
	VPADDD     Y1, Y0, Y0
	ADDQ       $32, DI
	ADDQ       $64, SI
	DECQ       CX
	JNZ        round

	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VPHADDD      X0, X0, X0
	VPHADDD      X0, X0, X0
	VMOVD        X0, AX
	MOVL         AX, ret+24(FP)
	VZEROUPPER
	RET
