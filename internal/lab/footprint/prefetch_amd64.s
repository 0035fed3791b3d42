#include "textflag.h"

// func prefetch(extents []extent)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ extents_base+0(FP), SI
	MOVQ extents_len+8(FP), CX

extent:
	SUBQ $1, CX
	JLT  done
	MOVQ 0(SI), AX
	MOVQ 8(SI), DX
	ADDQ $16, SI

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, DX
	JCS        line
	JMP        extent

done:
	RET
