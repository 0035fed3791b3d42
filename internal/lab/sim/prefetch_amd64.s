#include "textflag.h"

TEXT ·prefetch0(SB), NOSPLIT, $0-24
	MOVQ lines_base+0(FP), SI
	MOVQ lines_len+8(FP), CX
	LEAQ (SI)(CX*8), CX
next:
	CMPQ SI, CX
	JEQ  done
	MOVQ (SI), AX
	PREFETCHT0 (AX)
	ADDQ $8, SI
	JMP  next
done:
	RET

TEXT ·prefetch1(SB), NOSPLIT, $0-24
	MOVQ lines_base+0(FP), SI
	MOVQ lines_len+8(FP), CX
	LEAQ (SI)(CX*8), CX
next:
	CMPQ SI, CX
	JEQ  done
	MOVQ (SI), AX
	PREFETCHT1 (AX)
	ADDQ $8, SI
	JMP  next
done:
	RET
