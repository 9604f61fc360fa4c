package main

import (
	"fmt"
	"math"
	"slices"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// avo cannot spill, and would assign Y16 to Y31, which need AVX-512. So this file assigns Y0 to Y15
// in each basic block, and evicts the value whose next use is the latest (Belady's rule).

const (
	registerCount = 16
	// maxReloadDistance is the number of instructions within which a value must be used again for a
	// load into a register to be better than a memory operand.
	maxReloadDistance = 6
	noUse             = math.MaxInt
)

var (
	// readOnlyAddresses holds the values of declareReadOnly.
	readOnlyAddresses = map[reg.ID]operand.Mem{}
	// isCommutative has the opcodes whose first operand may be in memory.
	isCommutative = map[string]bool{"VPADDQ": true, "VPMULUDQ": true, "VPAND": true, "VPXOR": true, "VPSUBQ": false,
		"VADDPD": true, "VFMADD231PD": true, "VFMSUB231PD": true, "VSUBPD": false, "VMOVAPD": false}
)

// declareReadOnly returns a register that is loaded from address when needed. The memory must not
// change before the register's last use.
func declareReadOnly(address operand.Mem) reg.VecVirtual {
	register := asm.YMM()
	readOnlyAddresses[register.ID()] = address
	return register
}

// value is the state of a virtual register.
type value struct {
	// uses lists the indexes of the remaining instructions that read it.
	uses []int
	// address is a valid copy in memory, or nil.
	address *operand.Mem
}

func (v *value) getNextUse() int {
	if len(v.uses) == 0 {
		return noUse
	}
	return v.uses[0]
}

type allocator struct {
	frame     operand.Mem
	values    map[reg.ID]*value
	registers [registerCount]*value
	// slots holds the owner of each spill slot.
	slots []*value
	nodes []ir.Node
}

// allocateRegisters rewrites the current function. No vector may be live across a label or a branch.
func allocateRegisters() {
	file, err := asm.Result()
	if err != nil {
		panic(err)
	}
	function := file.Functions()[len(file.Functions())-1]
	a := &allocator{frame: operand.Mem{Base: asm.GP64()}}
	var block []*ir.Instruction
	for _, node := range function.Nodes {
		if instruction, isInstruction := node.(*ir.Instruction); isInstruction && !instruction.IsBranch && !instruction.IsTerminal {
			block = append(block, instruction)
			continue
		}
		a.allocateBlock(block)
		block, a.nodes = nil, append(a.nodes, node)
	}
	function.Nodes = nil
	if len(a.slots) > 0 {
		asm.MOVQ(allocateAligned(len(a.slots)*avx2VectorBytes).Base, a.frame.Base)
	}
	function.Nodes = append(function.Nodes, a.nodes...)
}

// getValue returns nil unless op is a virtual vector register.
func (a *allocator) getValue(op operand.Op) *value {
	register, isVirtual := op.(reg.Virtual)
	if !isVirtual || register.Kind() != reg.KindVector {
		return nil
	}
	if a.values[register.ID()] == nil {
		a.values[register.ID()] = &value{}
		if address, found := readOnlyAddresses[register.ID()]; found {
			a.values[register.ID()].address = &address
		}
	}
	return a.values[register.ID()]
}

func (a *allocator) listValues(operands []operand.Op) (values []*value) {
	for _, op := range operands {
		if v := a.getValue(op); v != nil && !slices.Contains(values, v) {
			values = append(values, v)
		}
	}
	return values
}

func (a *allocator) isInRegister(v *value) bool { return slices.Contains(a.registers[:], v) }

func (a *allocator) getRegister(v *value) reg.Register {
	return reg.Vector.Lookup(reg.Index(slices.Index(a.registers[:], v)), reg.S256)
}

func (a *allocator) emitMove(source, destination operand.Op) {
	instruction, err := x86.VMOVDQU(source, destination)
	if err != nil {
		panic(err)
	}
	a.nodes = append(a.nodes, instruction)
}

// assignRegister gives v a register that holds none of reserved.
func (a *allocator) assignRegister(v *value, reserved []*value) {
	best, bestUse := 0, -1
	for index, holder := range a.registers {
		use := noUse
		if holder != nil {
			use = holder.getNextUse()
		}
		if use > bestUse && !slices.Contains(reserved, holder) {
			best, bestUse = index, use
		}
	}
	if evicted := a.registers[best]; bestUse != noUse && evicted.address == nil {
		slot := slices.IndexFunc(a.slots, func(owner *value) bool {
			return (owner.getNextUse() == noUse && !slices.Contains(reserved, owner)) || owner.address == nil
		})
		if slot < 0 {
			slot, a.slots = len(a.slots), append(a.slots, nil)
		}
		a.slots[slot], evicted.address = evicted, new(a.frame.Offset(slot*avx2VectorBytes))
		a.emitMove(a.getRegister(evicted), *evicted.address)
	}
	a.registers[best] = v
}

// chooseMemoryOperand returns the input that instruction reads from memory, if any, and makes it the first operand.
func (a *allocator) chooseMemoryOperand(instruction *ir.Instruction, index int) *value {
	canSwap, canReadMemory := isCommutative[instruction.Opcode]
	if !canReadMemory {
		return nil
	}
	first, second := a.getValue(instruction.Operands[0]), a.getValue(instruction.Operands[1])
	if first == nil || first == second {
		return nil
	}
	if canSwap && !a.isInRegister(second) && (a.isInRegister(first) || second.getNextUse() > first.getNextUse()) {
		instruction.Operands[0], instruction.Operands[1], first = instruction.Operands[1], instruction.Operands[0], second
	}
	if a.isInRegister(first) || first.getNextUse() <= index+maxReloadDistance {
		return nil
	}
	return first
}

func (a *allocator) allocateBlock(block []*ir.Instruction) {
	a.values, a.registers = map[reg.ID]*value{}, [registerCount]*value{}
	for index, instruction := range block {
		for _, input := range a.listValues(instruction.Inputs) {
			input.uses = append(input.uses, index)
		}
	}
	for index, instruction := range block {
		a.allocateInstruction(instruction, index)
	}
}

func (a *allocator) allocateInstruction(instruction *ir.Instruction, index int) {
	inputs, locations := a.listValues(instruction.Inputs), map[*value]operand.Op{}
	for _, input := range inputs {
		input.uses = input.uses[1:]
		if !a.isInRegister(input) && input.address == nil {
			panic(fmt.Sprintf("%s reads a vector that its basic block does not define", instruction.Opcode))
		}
	}
	inMemory := a.chooseMemoryOperand(instruction, index)
	var reserved []*value
	for _, input := range inputs {
		if input == inMemory {
			locations[input], reserved = *input.address, []*value{input}
			continue
		}
		if !a.isInRegister(input) {
			a.assignRegister(input, inputs)
			a.emitMove(*input.address, a.getRegister(input))
		}
		locations[input] = a.getRegister(input)
	}
	for _, output := range a.listValues(instruction.Outputs) {
		if output == inMemory {
			panic(fmt.Sprintf("%s overwrites its memory operand", instruction.Opcode))
		}
		if !a.isInRegister(output) {
			a.assignRegister(output, reserved)
		}
		locations[output], output.address = a.getRegister(output), nil
	}
	for _, operands := range []*[]operand.Op{&instruction.Operands, &instruction.Inputs, &instruction.Outputs} {
		*operands = slices.Clone(*operands)
		for position, op := range *operands {
			if v := a.getValue(op); v != nil {
				(*operands)[position] = locations[v]
			}
		}
	}
	a.nodes = append(a.nodes, instruction)
}
