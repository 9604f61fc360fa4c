package simd

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// This file checks the limb bounds of doc.go by interval arithmetic on the
// IFMA assembly. It shares no code with the generator, so it also covers
// register allocation and the instructions that bypass generator/vector.go.

// boundUnit is the unit of the bounds in doc.go, and the limit of a factor.
const boundUnit = 1 << 52

// limbLimit exceeds every limb in memory.
const limbLimit = 1<<51 + 1<<18

// interval holds the least and the greatest value of any lane of a register.
type interval struct{ low, high uint64 }

func (i interval) joinInterval(other interval) interval {
	return interval{min(i.low, other.low), max(i.high, other.high)}
}

// boundChecker interprets kernels and records the greatest values.
type boundChecker struct {
	constants map[string]interval
	registers map[string]interval
	err       error

	maxRegister, maxCarried uint64
	// columns holds the product columns, as seen by the multiplication by 19 and the addition after it.
	columns, folded [10]uint64
	foldCount       int
	// biases lists the constants that are added before subtractions, five per element.
	biases []uint64
}

func (c *boundChecker) requireCondition(condition bool, format string, arguments ...any) {
	if !condition && c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// getRegisterName returns the ZMM register that operand names or aliases, or "".
func getRegisterName(operand string) string {
	if _, err := strconv.Atoi(operand[1:]); err != nil || !strings.ContainsAny(operand[:1], "XYZ") {
		return ""
	}
	return "Z" + operand[1:]
}

func (c *boundChecker) readOperand(operand string) interval {
	source, name := c.registers, getRegisterName(operand)
	if symbol, _, isConstant := strings.Cut(operand, "<>"); isConstant {
		source, name = c.constants, symbol
	} else if name == "" {
		return interval{0, limbLimit - 1}
	}
	value, isDefined := source[name]
	c.requireCondition(isDefined, "%s is undefined", operand)
	return value
}

func (c *boundChecker) addIntervals(a, b interval) interval {
	high, carry := bits.Add64(a.high, b.high, 0)
	c.requireCondition(carry == 0, "sum of %#x and %#x overflows", a.high, b.high)
	return interval{a.low + b.low, high}
}

// executeInstruction takes operands in Go's order, with the destination last.
func (c *boundChecker) executeInstruction(opcode string, operands []string, previousOpcode string) {
	destination := operands[len(operands)-1]
	var sources []interval
	for _, operand := range operands[:len(operands)-1] {
		if operand[0] != '$' && operand[0] != 'K' && opcode != "VPXORQ" {
			sources = append(sources, c.readOperand(operand))
		}
	}
	var result interval
	switch opcode {
	case "VPXORQ":
		c.requireCondition(operands[0] == operands[1], "exclusive or of different registers")
	case "VPADDQ", "VPADDQ.BCST":
		if result = c.addIntervals(sources[0], sources[1]); opcode == "VPADDQ.BCST" {
			c.biases = append(c.biases, sources[0].low)
		} else if index := (c.foldCount + 4) % 5; previousOpcode == "VPMULLQ" {
			c.columns[index], c.folded[index] = max(c.columns[index], sources[0].high), max(c.folded[index], result.high)
		}
	case "VPSUBQ":
		c.requireCondition(sources[1].low >= sources[0].high, "difference of %#x and %#x underflows", sources[1].low, sources[0].high)
		result = interval{sources[1].low - sources[0].high, sources[1].high - sources[0].low}
	case "VPANDQ":
		result.high = min(sources[0].high, sources[1].high)
	case "VPSRLQ":
		count, err := strconv.ParseUint(operands[0][1:], 0, 6)
		c.requireCondition(err == nil, "shift count %s", operands[0])
		result = interval{sources[0].low >> count, sources[0].high >> count}
	case "VPSLLVQ":
		c.requireCondition(uint64(bits.LeadingZeros64(sources[1].high)) >= sources[0].high, "shift of %#x overflows", sources[1].high)
		result = interval{sources[1].low << sources[0].low, sources[1].high << sources[0].high}
	case "VPMULLQ":
		overflow, high := bits.Mul64(sources[0].high, sources[1].high)
		c.requireCondition(overflow == 0, "product of %#x and %#x overflows", sources[0].high, sources[1].high)
		c.columns[5+c.foldCount%5], result.high = max(c.columns[5+c.foldCount%5], sources[0].high), high
		c.foldCount++
	case "VPMADD52LUQ", "VPMADD52HUQ":
		c.requireCondition(max(sources[0].high, sources[1].high) < boundUnit, "factor %#x or %#x is truncated", sources[0].high, sources[1].high)
		upper, lower := bits.Mul64(sources[0].high, sources[1].high)
		part := upper<<12 | lower>>52
		// A multiplication by the constant 19 has no instruction for its high part.
		c.requireCondition(part == 0 || sources[1] != interval{19, 19}, "carry %#x times 19 is truncated", sources[0].high)
		if opcode == "VPMADD52LUQ" && part != 0 {
			part = boundUnit - 1
		} else if opcode == "VPMADD52LUQ" {
			part = lower
		}
		result = c.addIntervals(c.readOperand(destination), interval{0, part})
	case "VMOVDQU", "VMOVDQU64", "VMOVDQA64", "VPBROADCASTQ", "VPBROADCASTW", "VBROADCASTI64X4", "VINSERTI64X4", "VEXTRACTI64X4",
		"VPUNPCKLQDQ", "VPUNPCKHQDQ", "VSHUFI64X2", "VPERMI2Q", "VPERMQ":
		result = sources[0].joinInterval(sources[len(sources)-1])
		if isMasked := operands[len(operands)-2][0] == 'K'; isMasked {
			result = result.joinInterval(c.readOperand(destination))
		}
	case "VPTESTNMW":
		return
	default:
		c.requireCondition(false, "instruction is not modeled")
	}
	if name := getRegisterName(destination); name != "" {
		c.registers[name], c.maxRegister = result, max(c.maxRegister, result.high)
	} else if c.requireCondition(result.high < limbLimit, "stored limb %#x exceeds the limit", result.high); result.high < limbLimit-1 {
		c.maxCarried = max(c.maxCarried, result.high)
	}
}

// checkKernel repeats a loop until the intervals at its label stop growing.
func (c *boundChecker) checkKernel(lines []string) error {
	c.registers = map[string]interval{}
	var atLabel map[string]interval
	labelIndex, previousOpcode := 0, ""
	for index := 0; index < len(lines); index++ {
		fields := strings.Fields(strings.ReplaceAll(lines[index], ",", ""))
		switch {
		case len(fields) == 0:
		case strings.HasSuffix(fields[0], ":"):
			labelIndex, atLabel = index, maps.Clone(c.registers)
		case fields[0][0] == 'J':
			isStable := true
			for name, before := range atLabel {
				atLabel[name] = before.joinInterval(c.registers[name])
				isStable = isStable && atLabel[name] == before
			}
			if !isStable {
				index, c.registers = labelIndex, maps.Clone(atLabel)
			}
		case fields[0][0] == 'V' && len(fields) > 1:
			if c.executeInstruction(fields[0], fields[1:], previousOpcode); c.err != nil {
				return fmt.Errorf("%s: %s: %w", lines[0], strings.Join(fields, " "), c.err)
			}
			previousOpcode = fields[0]
		}
	}
	return nil
}

// checkAssembly checks every kernel but the hash, whose words are not limbs.
func checkAssembly(assembly string) (*boundChecker, error) {
	checker := &boundChecker{constants: map[string]interval{}}
	for line := range strings.Lines(assembly) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "DATA" {
			symbol, _, _ := strings.Cut(fields[1], "<>")
			value, err := strconv.ParseUint(fields[2][1:], 0, 64)
			if err != nil {
				return nil, err
			}
			bounds, isKnown := checker.constants[symbol]
			if checker.constants[symbol] = (interval{value, value}); isKnown {
				checker.constants[symbol] = bounds.joinInterval(interval{value, value})
			}
		}
	}
	for _, kernel := range strings.Split(assembly, "\nTEXT ·")[1:] {
		if !strings.HasPrefix(kernel, "hashBlocks") {
			if err := checker.checkKernel(strings.Split(kernel, "\n")); err != nil {
				return nil, err
			}
		}
	}
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for limbs := range slices.Chunk(checker.biases, 5) {
		bias := new(big.Int)
		for _, limb := range slices.Backward(limbs) {
			bias.Add(bias.Lsh(bias, 51), new(big.Int).SetUint64(limb))
		}
		if bias.Mod(bias, modulus).Sign() != 0 {
			return nil, errors.New("bias of a subtraction is not a multiple of p")
		}
	}
	return checker, nil
}

func readAssembly(t *testing.T, path string) string {
	assembly, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(assembly)
}

func TestAssemblyMeetsTheDocumentedLimbBounds(t *testing.T) {
	checker, err := checkAssembly(readAssembly(t, "ifma_amd64.s"))
	if err != nil {
		t.Fatal(err)
	}
	roundUpToUnits := func(values ...uint64) (units []uint64) {
		for _, value := range values {
			units = append(units, value/boundUnit+1)
		}
		return units
	}
	for name, pair := range map[string][2][]uint64{
		"columns":        {roundUpToUnits(checker.columns[:]...), {1, 3, 5, 6, 8, 7, 6, 4, 3, 1}},
		"folded columns": {roundUpToUnits(checker.folded[:5]...), {125, 98, 71, 44, 17}},
		"biases":         {slices.Compact(slices.Sorted(slices.Values(roundUpToUnits(checker.biases...)))), {128, 512}},
		"largest value":  {roundUpToUnits(checker.maxRegister), {1509}},
	} {
		if !slices.Equal(pair[0], pair[1]) {
			t.Errorf("%s: below %v units, but doc.go states %v", name, pair[0], pair[1])
		}
	}
	if excess := checker.maxCarried - 1<<51; excess >= 19<<13 {
		t.Errorf("a carried limb reaches 2^51 + %d, but doc.go states less than 2^51 + %d", excess, 19<<13)
	}
	t.Logf("largest carried limb: 2^51 + %d", checker.maxCarried-1<<51)
}

func TestBoundCheckerRejectsFaultyAssembly(t *testing.T) {
	assembly := readAssembly(t, "ifma_amd64.s")
	for expected, replacement := range map[string][2]string{
		"is truncated":        {"$0x0007ffffffffffff", "$0x000fffffffffffff"},
		"underflows":          {"$0x1fffffffffffb400", "$0x0fffffffffffda00"},
		"overflows":           {"$0x0000000000000013", "$0x0000000000001300"},
		"not a multiple of p": {"$0x1fffffffffffb400", "$0x1fffffffffffb401"},
		"is not modeled":      {"VPANDQ", "VPORQ"},
	} {
		if _, err := checkAssembly(strings.Replace(assembly, replacement[0], replacement[1], 1)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s replaced by %s: error is %v, expected %q", replacement[0], replacement[1], err, expected)
		}
	}
}

// The assembler silently chooses an AVX-512 encoding if an opcode or an operand needs one, and a
// processor with AVX-512 would pass every other test.
func TestAVX2AssemblyNeedsNoAVX512(t *testing.T) {
	vectorOpcodes := strings.Fields(`VADDPD VBLENDVPD VBROADCASTI128 VFMADD231PD VFMSUB231PD VINSERTI128 VMOVAPD VMOVDQU VMOVMSKPD
		VPADDQ VPAND VPBROADCASTD VPBROADCASTQ VPBROADCASTW VPCMPEQQ VPERM2I128 VPERMQ VPMOVZXWQ VPMULUDQ VPSLLQ VPSLLVQ VPSRLQ
		VPSUBQ VPUNPCKHQDQ VPUNPCKLQDQ VPXOR VSUBPD VZEROUPPER`)
	// The alternatives match a register of AVX-512, a shift of memory, a broadcast of a scalar register and VPERMQ without an immediate.
	needsAVX512 := regexp.MustCompile(`\b([ZK]\d+|[XY](1[6-9]|[23]\d))\b|VPS[LR]LQ +\S+ [^Y]|VPBROADCAST. +\w+,|VPERMQ +[^$ ]`)
	for line := range strings.Lines(readAssembly(t, "avx2_amd64.s")) {
		if strings.HasPrefix(line, "\tV") && !slices.Contains(vectorOpcodes, strings.Fields(line)[0]) || needsAVX512.MatchString(line) {
			t.Errorf("%s is not known to be in AVX2 or FMA", strings.TrimSpace(line))
		}
	}
}
