package signing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// transcript runs the processes of one home of validator 0. Each line of a file is "command => result", and its
// result is the state and the effects of the Advance that follows the command.
type transcript struct {
	t       *testing.T
	network *chain.Network
	start   *chain.EraStart
	machine *Machine
	// home is the durable state.
	home       Home
	now        time.Duration
	input      Input
	startCount byte
	// requests holds the distinct requests of all processes.
	requests []*chain.LeaseRequest
}

func (s *transcript) parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	testutil.RequireNoError(s.t, err)
	return number
}

func (s *transcript) parseNumbers(text string) (numbers []int) {
	for field := range strings.SplitSeq(text, ",") {
		numbers = append(numbers, s.parseNumber(field))
	}
	return numbers
}

func (s *transcript) enterNextEra(lease chain.Lease) {
	next := *s.start
	next.Era, next.Leases = next.Era+1, slices.Clone(next.Leases)
	next.Leases[0], s.start = lease, &next
	if s.machine != nil {
		s.machine.EnterEra(s.now, s.start)
	}
}

// grantLease ends the era with a grant to the last request, to another home, or to a disk image of this one.
func (s *transcript) grantLease(recipient string) {
	lease := chain.Lease{FirstEra: s.start.Era + 1, Home: chain.HomeID{1}, Token: chain.LeaseToken{1}}
	switch recipient {
	case "image":
		lease.Home = s.home.ID
	case "other":
	default:
		request := s.requests[s.parseNumber(recipient)-1]
		if !request.Replaces(s.start.Leases) {
			s.t.Fatalf("request %s does not match the lease", recipient)
		}
		lease.Home, lease.Token = request.Home, request.Token
	}
	s.enterNextEra(lease)
}

func (s *transcript) runCommand(name string, arguments []string) {
	switch name {
	case "network":
		var weights []chain.Weight
		for _, weight := range s.parseNumbers(arguments[0]) {
			weights = append(weights, chain.Weight(weight))
		}
		s.network, _ = testkit.NewNetwork(weights, chain.GetDefaultParameters())
		s.start, s.home, s.machine, s.requests, s.input = s.network.GetEraStart(nil), NewFirstHome(), nil, nil, Input{}
	case "start":
		s.startCount++
		config := Config{Network: s.network, Key: testkit.NewSigner(0), Seed: [32]byte{s.startCount}, TakesOver: slices.Contains(arguments, "take-over")}
		s.machine, s.input.IsCurrent = NewMachine(config, s.home, s.start, s.now), !slices.Contains(arguments, "behind")
	case "kill":
		s.machine = nil
	case "copy":
		s.home = s.home.ConvertToCopy()
	case "override":
		s.home.SetOverride(s.start.Era)
	case "catch-up":
		s.input.IsCurrent = true
	case "nearly-current":
		s.input.IsNearlyCurrent = arguments[0] == "yes"
	case "displaced":
		s.input.IsDisplaced = arguments[0] == "yes"
	case "wait":
		duration, err := time.ParseDuration(arguments[0])
		testutil.RequireNoError(s.t, err)
		s.now += duration
	case "blocks":
		s.input.CertifiedHeight += chain.Height(s.parseNumber(arguments[0]))
	case "grant":
		s.grantLease(arguments[0])
	case "end-era":
		s.enterNextEra(s.start.Leases[0])
	case "ban":
		s.start.Standings[s.parseNumber(arguments[0])].Banned = true
	case "report":
		report := Report{Era: s.start.Era, HoldsLease: slices.Contains(arguments, "holder"), IsStalled: slices.Contains(arguments, "stalled")}
		report.IsStandby = slices.Contains(arguments, "standby")
		if slices.Contains(arguments, "old-era") {
			report.Era--
		}
		for _, peer := range s.parseNumbers(arguments[0]) {
			s.machine.HandleReport(s.now, chain.ValidatorIndex(peer), report)
		}
	case "header":
		body := &chain.HeaderBody{Era: chain.Era(s.parseNumber(arguments[0]))}
		s.machine.HandleForeignHeader(s.now, &chain.Header{Body: body, Sequence: uint32(s.parseNumber(arguments[1]))})
	case "sign":
		s.machine.GetSigner().Sign(nil)
	default:
		s.t.Fatalf("unknown command %q", name)
	}
}

// advanceMachine omits queries, which TestQueriesFollowTheirTimers covers, and the repeats of a request.
func (s *transcript) advanceMachine() string {
	if s.machine == nil {
		return "stopped"
	}
	output := s.machine.Advance(s.now, s.input)
	results := []string{string(s.machine.GetState())}
	if output.Home != nil {
		if output.Home.ID != s.home.ID {
			results = append(results, "new-home-id")
		}
		s.home = *output.Home
	}
	if s.home != s.machine.GetHome() || (s.machine.GetSigner() != nil) != s.machine.GetStatus().MaySign {
		s.t.Fatalf("the durable home is %+v, but the machine has %+v and %+v", s.home, s.machine.GetHome(), s.machine.GetStatus())
	}
	if output.IsRolledBack {
		results = append(results, "rolled-back")
	}
	if request := output.Request; request != nil && !slices.Contains(s.requests, request) {
		if !(testkit.Verifier{}).VerifyAll([]chain.SignatureCheck{request.GetSignatureCheck(s.network)}) {
			s.t.Fatal("the request has a wrong signature")
		}
		s.requests = append(s.requests, request)
		results = append(results, fmt.Sprint("request-", len(s.requests)))
	}
	return strings.Join(results, " ")
}

func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d transcripts with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			state := &transcript{t: t}
			for index, line := range strings.Split(string(content), "\n") {
				if line == "" || line[0] == '#' {
					continue
				}
				command, expected, _ := strings.Cut(line, "=>")
				fields := strings.Fields(command)
				state.runCommand(fields[0], fields[1:])
				if result := state.advanceMachine(); result != strings.TrimSpace(expected) {
					t.Fatalf("%s:%d: %s, but the result is %s", path, index+1, line, result)
				}
			}
		})
	}
}

func TestQueriesFollowTheirTimers(t *testing.T) {
	for name, testCase := range map[string]struct {
		validatorCount                                   int
		home                                             Home
		isGrowing                                        bool
		expectedPolls, expectedQueries, expectedRequests int
	}{
		"own lease on a growing chain": {7, NewFirstHome(), true, 0, 0, 10},
		"own lease in a stall":         {300, NewFirstHome(), false, 0, 3, 10},
		"own lease in a small stall":   {7, NewFirstHome(), false, 0, 38, 10},
		"standby in a stall":           {300, Home{}, false, 40, 3, 0},
		"standby of a silent holder":   {7, Home{}, true, 40, 0, 8},
	} {
		network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, testCase.validatorCount), chain.GetDefaultParameters())
		machine := NewMachine(Config{Network: network, Key: testkit.NewSigner(0)}, testCase.home, network.GetEraStart(nil), 0)
		queryCounts, requestCount, input := map[int]int{}, 0, Input{IsCurrent: true}
		for now := time.Duration(0); now < 10*time.Second; {
			if testCase.isGrowing {
				input.CertifiedHeight = chain.Height(now / (100 * time.Millisecond))
			}
			output := machine.Advance(now, input)
			if queryCounts[output.QueryPeerCount]++; output.Request != nil {
				requestCount++
			}
			if now = min(output.Deadline, now+time.Hour); testCase.isGrowing {
				now = min(now, time.Duration(input.CertifiedHeight+1)*100*time.Millisecond)
			}
		}
		if queryCounts[pollPeerCount] != testCase.expectedPolls || queryCounts[testCase.validatorCount] != testCase.expectedQueries || requestCount != testCase.expectedRequests {
			t.Errorf("%s: queries by peer count %v and %d requests in 10 s, expected %+v", name, queryCounts, requestCount, testCase)
		}
	}
}

func TestSignerOfAnEndedLeasePanics(t *testing.T) {
	state := &transcript{t: t}
	state.runCommand("network", []string{"1"})
	state.runCommand("start", nil)
	state.advanceMachine()
	signer := state.machine.GetSigner()
	state.grantLease("other")
	defer func() {
		if recover() == nil {
			t.Error("a standby has signed")
		}
	}()
	signer.Sign(nil)
}
