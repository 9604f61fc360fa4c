package signing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// modelDisk is a home with the number of own units in the log of start.
type modelDisk struct {
	home      Home
	start     *chain.EraStart
	unitCount int
}

type modelHost struct {
	disk    modelDisk
	machine *Machine
}

// model is a hostile environment of three hosts with one key. It orders any request that was ever
// sent, reports stalls at any time, and reveals no unit, so only the leases prevent a double signature.
type model struct {
	random       *rand.Rand
	network      *chain.Network
	starts       []*chain.EraStart
	hosts        [3]modelHost
	requests     []*chain.LeaseRequest
	signedCounts map[chain.Era]int
	now          time.Duration
	height       chain.Height
	// copiesImages makes copies keep their home id, and hasStalls lets the peers report stalls.
	copiesImages, hasStalls bool
}

func (m *model) endEra() {
	next := *m.starts[len(m.starts)-1]
	next.Era, next.Leases = next.Era+1, slices.Clone(next.Leases)
	m.requests = slices.DeleteFunc(m.requests, func(request *chain.LeaseRequest) bool { return !request.Replaces(next.Leases) })
	if index := m.random.IntN(len(m.requests) + 1); index < len(m.requests) {
		next.Leases[0] = chain.Lease{FirstEra: next.Era, Home: m.requests[index].Home, Token: m.requests[index].Token}
	}
	m.starts = append(m.starts, &next)
}

// restartHost starts a process, possibly after a copy or a loss of the disk.
func (m *model) restartHost(host *modelHost) {
	switch source := m.hosts[m.random.IntN(len(m.hosts))].disk; m.random.IntN(6) {
	case 0:
		host.disk = modelDisk{home: Home{LacksUnits: true}, start: m.starts[0]}
	case 1:
		if host.disk = source; !m.copiesImages {
			host.disk.home = source.home.ConvertToCopy()
		}
	}
	config := Config{Network: m.network, Key: testkit.NewSigner(0), TakesOver: m.random.IntN(4) == 0}
	for index := range config.Seed {
		config.Seed[index] = byte(m.random.Uint32())
	}
	host.machine = NewMachine(config, host.disk.home, host.disk.start, m.now)
}

// takeStep reports whether a sequence was signed twice.
func (m *model) takeStep() bool {
	host := &m.hosts[m.random.IntN(len(m.hosts))]
	m.now, m.height = m.now+time.Second, m.height+chain.Height(m.random.IntN(4))
	switch action := m.random.IntN(10); {
	case host.machine == nil || action == 0:
		m.restartHost(host)
	case action == 1:
		m.endEra()
	case action <= 4 && int(host.disk.start.Era) < len(m.starts)-1:
		laterStarts := m.starts[host.disk.start.Era+1:]
		host.disk.start, host.disk.unitCount = laterStarts[m.random.IntN(len(laterStarts))], 0
		host.machine.EnterEra(m.now, host.disk.start)
	case action == 5 && m.hasStalls:
		for peer := range chain.ValidatorIndex(3) {
			host.machine.HandleReport(m.now, peer+1, Report{Era: host.disk.start.Era, IsStalled: true})
		}
	}
	output := host.machine.Advance(m.now, Input{CertifiedHeight: m.height, IsCurrent: true})
	if output.Home != nil {
		host.disk.home = *output.Home
	}
	if output.Request != nil {
		m.requests = append(m.requests, output.Request)
	}
	if !host.machine.MaySign() {
		return false
	}
	era := host.disk.start.Era
	host.disk.unitCount++
	m.signedCounts[era]++
	return host.disk.unitCount != m.signedCounts[era]
}

func TestOnlyADiskImageInAStallSignsTwice(t *testing.T) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	for _, faults := range [][2]bool{{false, true}, {true, false}, {true, true}} {
		var doubleCount, signedEraCount int
		for seed := range uint64(300) {
			first := network.GetEraStart(nil)
			m := &model{
				random: rand.New(rand.NewPCG(seed, 0)), network: network, starts: []*chain.EraStart{first},
				signedCounts: map[chain.Era]int{}, copiesImages: faults[0], hasStalls: faults[1],
				hosts: [3]modelHost{{disk: modelDisk{home: NewFirstHome(), start: first}}, {disk: modelDisk{start: first}}, {disk: modelDisk{start: first}}},
			}
			for range 300 {
				if m.takeStep() {
					doubleCount++
					break
				}
			}
			signedEraCount += len(m.signedCounts)
		}
		if isExpected := faults[0] && faults[1]; (doubleCount != 0) != isExpected || signedEraCount < 300 {
			t.Errorf("images and stalls %v: %d double signatures in %d eras with units, expected some: %t", faults, doubleCount, signedEraCount, isExpected)
		}
	}
}

func TestPoolKeepsTheLatestMatchingRequestOfEachValidator(t *testing.T) {
	var pool RequestPool
	pool.EnterEra(&chain.EraStart{Leases: []chain.Lease{{}, {}, {FirstEra: 4}}})
	replaced, last, first := &chain.LeaseRequest{Validator: 2, ReplacedEra: 4}, &chain.LeaseRequest{Validator: 2, ReplacedEra: 4, MaxRules: 2}, &chain.LeaseRequest{}
	for _, request := range []*chain.LeaseRequest{replaced, first, last} {
		pool.AddRequest(0, request)
	}
	if pool.Accepts(replacementInterval-1, replaced) || !pool.Accepts(replacementInterval, replaced) {
		t.Errorf("the pool does not accept a replacement exactly from %s on", replacementInterval)
	}
	if !slices.Equal(pool.ListRequests(), []*chain.LeaseRequest{first, last}) || pool.Contains(replaced) || !pool.Contains(new(*last)) {
		t.Errorf("the pool has %+v, expected the requests %+v and %+v", pool.ListRequests(), first, last)
	}
	pool.EnterEra(&chain.EraStart{Leases: []chain.Lease{{}, {}, {FirstEra: 5}}})
	if !slices.Equal(pool.ListRequests(), []*chain.LeaseRequest{first}) || pool.Accepts(time.Hour, last) {
		t.Errorf("the pool has %+v after a grant to validator 2, expected only %+v", pool.ListRequests(), first)
	}
}

func FuzzReadHome(f *testing.F) {
	f.Add((&Home{ID: chain.HomeID{1}, HasOverride: true, OverrideEra: 9}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		if home := ReadHome(reader); reader.Finish() == nil && !bytes.Equal(home.Append(nil), encoded) {
			t.Fatalf("%+v has another encoding than %x", home, encoded)
		}
	})
}

func TestStallThatResumesBrieflyIsReportedSooner(t *testing.T) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	machine := NewMachine(Config{Network: network, Key: testkit.NewSigner(0)}, NewFirstHome(), network.GetEraStart(nil), 0)
	for index, step := range []struct{ certifiedAt, expectedTimeout time.Duration }{
		{time.Second, StallTimeout}, {7 * time.Second, repeatedStallTimeout}, {9 * time.Second, repeatedStallTimeout}, {12 * time.Second, StallTimeout},
	} {
		machine.Advance(step.certifiedAt, Input{CertifiedHeight: chain.Height(index + 1)})
		if stalledAt := step.certifiedAt + step.expectedTimeout; machine.BuildReport(stalledAt-1, 0).IsStalled || !machine.BuildReport(stalledAt, 0).IsStalled {
			t.Errorf("after the certificate at %s, the reports of a stall do not begin at %s", step.certifiedAt, stalledAt)
		}
	}
}

// The process has fetched a certificate since its start, so it has seen no stall of its own.
func TestResumedProcessReportsTheNextStallSooner(t *testing.T) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	machine := NewMachine(Config{Network: network, Key: testkit.NewSigner(0)}, NewFirstHome(), network.GetEraStart(nil), 0)
	for peer := range chain.ValidatorIndex(2) {
		machine.HandleReport(time.Second, peer+1, Report{HoldsLease: true, IsStalled: true})
	}
	machine.Advance(time.Second, Input{CertifiedHeight: 1, IsCurrent: true})
	machine.Advance(2*time.Second, Input{CertifiedHeight: 2, IsCurrent: true})
	if report := machine.BuildReport(2*time.Second+repeatedStallTimeout, 0); machine.GetState() != StateResumed || !report.IsStalled {
		t.Errorf("the report is %+v in state %s, expected a stall in state %s", report, machine.GetState(), StateResumed)
	}
}
