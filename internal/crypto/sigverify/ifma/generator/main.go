// Command generator writes the assembly of package ifma. It is a separate module
// so that avo is not a dependency of the node. The Go declarations and the
// contract of each kernel are in ../kernels_amd64.go.
package main

import (
	"flag"
	"fmt"
	"os"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const vectorBytes = 64

var (
	asm = build.NewContext()
	// constantTables holds the read-only tables that were already emitted.
	constantTables = map[string]operand.Mem{}
)

func main() {
	flagSet := flag.NewFlagSet("generator", flag.ExitOnError)
	flags := build.NewFlags(flagSet)
	_ = flagSet.Parse(os.Args[1:]) // ExitOnError handles the error.
	generateFieldKernels()
	generatePointKernels()
	generateBucketKernels()
	generateHashKernel()
	os.Exit(build.Main(flags.Config(), asm))
}

func beginFunction(name, signature string) {
	asm.Function(name)
	asm.SignatureExpr(signature)
}

func endFunction() {
	asm.VZEROUPPER()
	asm.RET()
}

func loadParameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

func loadPointer(name string) operand.Mem { return operand.Mem{Base: loadParameter(name)} }

// allocateAligned reserves size bytes of the frame at a multiple of vectorBytes.
func allocateAligned(size int) operand.Mem {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+vectorBytes).Offset(vectorBytes-1), base)
	asm.ANDQ(operand.I8(-vectorBytes), base)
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

func defineConstant(value uint64) operand.Mem {
	return defineTable(fmt.Sprintf("constant%x", value), value)
}

// repeatBlock emits a loop that runs emitBody counter times. counter must be positive.
func repeatBlock(counter reg.Register, emitBody func()) {
	asm.Label("loop")
	emitBody()
	asm.DECQ(counter)
	asm.JNZ(operand.LabelRef("loop"))
}
