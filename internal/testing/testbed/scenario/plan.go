package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Placement says how a run is distributed.
type Placement struct {
	// IsDistributed is false if one host runs everything.
	IsDistributed bool
	// EmulatesExternal makes the hosts apply external faults and site delays themselves.
	EmulatesExternal bool
}

// Role is the kind of work that a host does.
type Role string

// The roles, in the order of the host list.
const (
	RoleValidator Role = "validator"
	RoleAttacker  Role = "attacker"
	RoleClient    Role = "client"
	RoleArchive   Role = "archive"
	// RoleAll belongs to the only host of a run on one machine.
	RoleAll Role = "all"
)

// Host is one machine's share of a run.
type Host struct {
	Role  Role
	Site  string
	Nodes []int
	// ClientIndex selects the host's senders and readers. It is -1 on a host without clients.
	ClientIndex int
	// SendsAPILoad is set on the one host that runs Plan.APILoads.
	SendsAPILoad bool
}

// Node is one process. A validator's index in Plan.Nodes is its validator index.
type Node struct {
	Index int
	Name  string
	// Group has weight 0 for the archive node.
	Group       *Group
	Site        string
	Host        int
	AttackStart time.Duration
}

// IsArchive reports whether n is the archive node, which is not a validator.
func (n *Node) IsArchive() bool { return n.Group.Weight == 0 }

// Reader follows one node's order.
type Reader struct {
	Node        int
	Threshold   chain.Percent
	ClientIndex int
}

// Plan is a scenario with every random choice made. It depends only on the scenario and the placement.
type Plan struct {
	*Scenario
	Placement Placement
	// Nodes holds the validators and then the archive node.
	Nodes       []Node
	HostList    []Host
	ClientCount int
	ReaderList  []Reader
	TotalWeight chain.Weight
	// Outages are in ascending order of Start and do not overlap for one node.
	Outages    []Outage
	Partitions []Partition
	SlowLinks  []SlowLink
	APILoads   []APILoad
}

// BuildPlan derives the plan of a validated scenario.
func BuildPlan(scenario *Scenario, placement Placement) (*Plan, error) {
	plan := &Plan{Scenario: scenario, Placement: placement}
	plan.createNodes()
	plan.assignHosts()
	if err := plan.scheduleFaults(); err != nil {
		return nil, err
	}
	plan.assignReaders()
	return plan, nil
}

// GetArchive returns the archive node.
func (p *Plan) GetArchive() *Node { return &p.Nodes[len(p.Nodes)-1] }

// ListValidators returns every node but the archive node.
func (p *Plan) ListValidators() []Node { return p.Nodes[:len(p.Nodes)-1] }

// SumWeights returns the weight of nodes.
func (p *Plan) SumWeights(nodes []int) (weight chain.Weight) {
	for _, node := range nodes {
		weight += p.Nodes[node].Group.Weight
	}
	return weight
}

// IsQuorum reports whether weight is more than two-thirds of the total.
func (p *Plan) IsQuorum(weight chain.Weight) bool {
	return (&chain.ValidatorSet{TotalWeight: p.TotalWeight}).IsQuorum(weight)
}

// IsEmulated reports whether the hosts themselves apply the faults that are marked external.
func (p *Plan) IsEmulated() bool { return !p.Placement.IsDistributed || p.Placement.EmulatesExternal }

func (p *Plan) createNodes() {
	for groupIndex := range p.Groups {
		group := &p.Groups[groupIndex]
		for member := range group.Count {
			index := len(p.Nodes)
			site := group.Site
			if site == "" {
				site = p.Sites[index%len(p.Sites)]
			}
			attackStart := group.Start + group.Stagger*time.Duration(member)/time.Duration(group.Count)
			p.Nodes = append(p.Nodes, Node{Index: index, Name: fmt.Sprintf("v%03d-%s", index, group.Name), Group: group, Site: site, AttackStart: attackStart})
			p.TotalWeight += group.Weight
		}
	}
	archiveGroup := &Group{Name: "archive", Threshold: chain.NetworkThreshold}
	p.Nodes = append(p.Nodes, Node{Index: len(p.Nodes), Name: archiveGroup.Name, Group: archiveGroup, Site: p.Sites[0]})
}

func (p *Plan) assignHosts() {
	if !p.Placement.IsDistributed {
		p.addHosts(RoleAll, p.Sites[0], len(p.Nodes), func(*Node) bool { return true })
		p.HostList[0].ClientIndex, p.ClientCount = 0, 1
		p.HostList[0].SendsAPILoad = true
		return
	}
	for _, site := range p.Sites {
		p.addHosts(RoleValidator, site, p.Hosts.ValidatorsPerHost, func(node *Node) bool {
			return node.Site == site && !node.Group.AttackerHosts && !node.IsArchive()
		})
	}
	for _, site := range p.Sites {
		p.addHosts(RoleAttacker, site, p.Hosts.AttackersPerHost, func(node *Node) bool { return node.Site == site && node.Group.AttackerHosts })
	}
	p.ClientCount = p.Hosts.ClientHosts
	for clientIndex := range p.ClientCount {
		p.HostList = append(p.HostList, Host{Role: RoleClient, Site: p.Sites[clientIndex%len(p.Sites)], ClientIndex: clientIndex})
	}
	// Nodes tell clients apart by address, so the expensive clients have a host of their own.
	if slices.ContainsFunc(p.Faults, func(fault Fault) bool { return fault.Kind == FaultAPILoad }) {
		p.HostList = append(p.HostList, Host{Role: RoleClient, Site: p.Sites[0], ClientIndex: -1, SendsAPILoad: true})
	}
	p.addHosts(RoleArchive, p.Sites[0], 1, (*Node).IsArchive)
}

// addHosts assigns the selected nodes to new hosts round-robin, so that each group spreads over them.
func (p *Plan) addHosts(role Role, site string, nodesPerHost int, isSelected func(*Node) bool) {
	selected := p.selectNodes(isSelected)
	firstHost, hostCount := len(p.HostList), (len(selected)+nodesPerHost-1)/nodesPerHost
	for range hostCount {
		p.HostList = append(p.HostList, Host{Role: role, Site: site, ClientIndex: -1})
	}
	for position, node := range selected {
		hostIndex := firstHost + position%hostCount
		p.Nodes[node].Host = hostIndex
		p.HostList[hostIndex].Nodes = append(p.HostList[hostIndex].Nodes, node)
	}
}

func (p *Plan) selectNodes(isSelected func(*Node) bool) (selected []int) {
	for index := range p.Nodes {
		if isSelected(&p.Nodes[index]) {
			selected = append(selected, index)
		}
	}
	return selected
}

// assignReaders spreads each reader group evenly over the honest validators, and
// prefers those of groups that no fault names.
func (p *Plan) assignReaders() {
	candidates := p.selectNodes(func(node *Node) bool { return !node.IsArchive() && !p.isFaulty(node.Group) })
	if len(candidates) == 0 {
		candidates = p.selectNodes(func(node *Node) bool { return !node.IsArchive() && !node.Group.IsHostile() })
	}
	for groupIndex, readers := range p.Readers {
		count := min(readers.Count, len(candidates))
		for member := range count {
			node := candidates[(member*len(candidates)/count+groupIndex)%len(candidates)]
			p.ReaderList = append(p.ReaderList, Reader{Node: node, Threshold: readers.Threshold, ClientIndex: len(p.ReaderList) % p.ClientCount})
		}
	}
}

// ListHosts returns the hosts of nodes in ascending order.
func (p *Plan) ListHosts(nodes []int) []int {
	hosts := make([]int, len(nodes))
	for position, node := range nodes {
		hosts[position] = p.Nodes[node].Host
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
