package devnet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Role distinguishes the two kinds of node. It is the prefix of a node's name.
type Role string

// The roles.
const (
	RoleValidator Role = "validator"
	RoleCompute   Role = "compute"
)

func (r Role) formatNodeName(index int) string { return fmt.Sprintf("%s-%d", r, index) }

// countPorts returns the number of listeners: gRPC, debug and on a validator consensus.
func (r Role) countPorts() int {
	if r == RoleValidator {
		return 3
	}
	return 2
}

// assignment is one node's position in a topology.
type assignment struct {
	name          string
	role          Role
	operatorIndex int
	// indexInOperator counts the operator's earlier nodes.
	indexInOperator int
	runtimeIndexes  []int
}

// assignNodes distributes the compute nodes and then the validators over the operators round-robin,
// so that operators with fewer compute nodes have more validators.
func (t Topology) assignNodes() []assignment {
	assignRole := func(role Role, count, earlierCount int) (nodes []assignment) {
		for index := range count {
			nodes = append(nodes, assignment{
				name: role.formatNodeName(index), role: role,
				operatorIndex: (earlierCount + index) % t.OperatorCount, indexInOperator: (earlierCount + index) / t.OperatorCount,
			})
		}
		return nodes
	}
	computeNodes := assignRole(RoleCompute, t.ComputeNodeCount, 0)
	validators := assignRole(RoleValidator, t.ValidatorCount, t.ComputeNodeCount)
	// Runtimes are assigned cyclically, one operator after another. An operator therefore hosts a
	// runtime twice, which gains no seat, only if it hosts all of them.
	runtimeOrder, position := interleaveIndexes(t.RuntimeCount), 0
	for operatorIndex := range t.OperatorCount {
		for index := operatorIndex; index < len(computeNodes); index += t.OperatorCount {
			for range t.RuntimesPerNode {
				computeNodes[index].runtimeIndexes = append(computeNodes[index].runtimeIndexes, runtimeOrder[position%t.RuntimeCount])
				position++
			}
		}
	}
	return append(validators, computeNodes...)
}

// interleaveIndexes orders [0, count) by the golden-ratio sequence, in which every interval holds
// its share of low indexes. Generated traces load the lowest runtime indexes most.
func interleaveIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	computePosition := func(index int) float64 { return math.Mod(float64(index)*math.Phi, 1) }
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(computePosition(left), computePosition(right)) })
	return indexes
}

// countHostOperators returns the size of the pool from which each runtime's election draws.
func (t Topology) countHostOperators() []int {
	var operatorCounts []int
	for _, operatorIndexes := range t.listHostOperators() {
		operatorCounts = append(operatorCounts, len(operatorIndexes))
	}
	return operatorCounts
}

// listHostOperators returns, for each runtime, the indexes of the operators with a node that hosts it.
func (t Topology) listHostOperators() [][]int {
	operatorIndexes := make([][]int, t.RuntimeCount)
	for _, node := range t.assignNodes() {
		for _, runtimeIndex := range node.runtimeIndexes {
			if !slices.Contains(operatorIndexes[runtimeIndex], node.operatorIndex) {
				operatorIndexes[runtimeIndex] = append(operatorIndexes[runtimeIndex], node.operatorIndex)
			}
		}
	}
	return operatorIndexes
}

func (t Topology) countPorts() int {
	return t.ValidatorCount*RoleValidator.countPorts() + t.ComputeNodeCount*RoleCompute.countPorts()
}
