// Command generator writes the assembly of package simd. It is a separate module
// so that avo is not a dependency of the node. The Go declarations and the
// contract of each kernel are in ../kernels_amd64.go.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const cacheLineBytes = 64

// instructionSet emits everything that differs between IFMA and AVX2.
type instructionSet interface {
	vectorInstructions
	fieldInstructions
	bucketInstructions
	hashInstructions
	// finishFunction runs after the last instruction of each function.
	finishFunction()
}

var (
	asm = build.NewContext()
	// target is the instruction set of this run, and targetName the suffix of its functions.
	target     instructionSet
	targetName string
	// constantTables holds the read-only tables that were already emitted.
	constantTables = map[string]operand.Mem{}
)

func main() {
	flagSet := flag.NewFlagSet("generator", flag.ExitOnError)
	flags := build.NewFlags(flagSet)
	flagSet.StringVar(&targetName, "target", "", "instruction set: IFMA or AVX2")
	_ = flagSet.Parse(os.Args[1:]) // ExitOnError handles the error.
	asm.ConstraintExpr("!purego")
	switch targetName {
	case "IFMA":
		target = ifma{}
		generateIFMASquareKernel()
	case "AVX2":
		target = avx2{}
		generateAVX2SquareKernel()
		generateAVX2ConvertKernels()
		generateLinearKernels()
	default:
		log.Fatalf("-target is %q, expected IFMA or AVX2", targetName)
	}
	generateMultiplyKernel()
	generateAddKernel()
	generateSingleKernel()
	generateBucketKernels()
	generateHashKernel()
	os.Exit(build.Main(flags.Config(), asm))
}

func beginFunction(name, signature string) {
	asm.Function(name + targetName)
	asm.SignatureExpr(signature)
}

func endFunction() {
	asm.VZEROUPPER()
	asm.RET()
	target.finishFunction()
}

func loadParameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

func loadPointer(name string) operand.Mem { return operand.Mem{Base: loadParameter(name)} }

func getParameterAddress(name string) operand.Mem {
	parameter, err := asm.Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return parameter.Addr
}

func loadInteger(value int) reg.Register {
	register := asm.GP64()
	asm.MOVQ(operand.U32(value), register)
	return register
}

// allocateAligned reserves size bytes of the frame at a multiple of cacheLineBytes.
func allocateAligned(size int) operand.Mem {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+cacheLineBytes).Offset(cacheLineBytes-1), base)
	asm.ANDQ(operand.I8(-cacheLineBytes), base)
	return operand.Mem{Base: base}
}

// defineTable returns a read-only table, which is emitted once per name.
func defineTable(name string, values ...uint64) operand.Mem {
	if _, found := constantTables[name]; !found {
		constantTables[name] = asm.StaticGlobal(name)
		asm.DataAttributes(attr.RODATA | attr.NOPTR)
		for _, value := range values {
			asm.AppendDatum(operand.U64(value))
		}
	}
	return constantTables[name]
}

var labelCount int

// repeatBlock emits a loop that runs emitBody counter times. counter must be positive.
func repeatBlock(counter reg.Register, emitBody func()) {
	labelCount++
	label := fmt.Sprint("loop", labelCount)
	asm.Label(label)
	emitBody()
	asm.DECQ(counter)
	asm.JNZ(operand.LabelRef(label))
}

// repeatAllButLast emits a loop that runs emitBody counter - 1 times. counter must be positive.
func repeatAllButLast(counter reg.Register, emitBody func()) {
	asm.DECQ(counter)
	asm.JZ(operand.LabelRef("last"))
	repeatBlock(counter, emitBody)
	asm.Label("last")
}

// repeatForVectors emits a loop that runs emitBody once for each vector of the first lanes lanes,
// at least one, and advances pointers to the next vector. It overwrites lanes.
func repeatForVectors(lanes reg.Register, pointers []operand.Mem, emitBody func()) {
	labelCount++
	label := fmt.Sprint("loop", labelCount)
	asm.Label(label)
	emitBody()
	for _, pointer := range pointers {
		asm.ADDQ(operand.U8(8*target.getLaneCount()), pointer.Base)
	}
	asm.SUBQ(operand.U8(target.getLaneCount()), lanes)
	asm.JGT(operand.LabelRef(label))
}
