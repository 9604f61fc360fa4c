package record

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

func newSampleHost() Host {
	host := Host{
		HostIndex: 3, ChainID: chain.Hash{1},
		Events:   []Event{{At: -5, Kind: EventFaultStart, Node: NoNode, Fault: "kill"}},
		Statuses: []Status{{At: 7, Node: 1, State: StateVoting, Era: 2, Round: 3, Height: 4}},
		Nodes:    []NodeSummary{{Node: 1, Evidence: []Evidence{{Validator: 2, Era: 1}}}},
		Submissions: []Submission{
			{Index: math.MaxUint32, ExpiresAt: math.MaxUint32, ResignCount: 3, SendMillis: 1 << 31, Result: ResultAbandoned},
			{Index: 1, EndMillis: 420, Result: ResultFinal, Outcome: transfer.Applied, Threshold: 33, Height: 9, Position: 300},
		},
		Order: []Block{{Commit: chain.Commit{Height: 1}}, {Commit: chain.Commit{Height: 2}, Era: 1, Round: 2, Proposer: 299, Entries: []Entry{
			{Index: 9, ExpiresAt: 2, Outcome: transfer.Applied},
			{Index: 4, Outcome: transfer.InsufficientFunds, HasBadSignature: true},
			{Outcome: transfer.Applied, Foreign: &transfer.Transfer{Amount: 5, ExpiresAt: 6}},
		}}},
	}
	host.Nodes[0].Digests.Append(&host.Order[1].Commit)
	return host
}

func TestSaveKeepsTheFileOfAnEarlierProcess(t *testing.T) {
	directory := t.TempDir()
	first, second := &Recorder{host: newSampleHost()}, &Recorder{host: Host{HostIndex: 3}}
	for _, recorder := range []*Recorder{first, second, second} {
		if err := recorder.Save(filepath.Join(directory, "nested")); err != nil {
			t.Fatal(err)
		}
	}
	hosts, err := LoadAll(directory)
	if expected := []*Host{&first.host, &second.host}; err != nil || !reflect.DeepEqual(hosts, expected) {
		t.Fatalf("loaded %+v with error %v, expected %+v", hosts, err, expected)
	}
}

func TestLoadAllNamesTheDamagedFile(t *testing.T) {
	directory := t.TempDir()
	if _, err := LoadAll(directory); err == nil {
		t.Error("an empty directory gave no error")
	}
	recorder := &Recorder{host: newSampleHost()}
	if err := recorder.Save(directory); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, recorder.fileName)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content[:len(content)-1], 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadAll(directory); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("error is %v, expected one that names %s", err, path)
	}
}

func FuzzDecode(f *testing.F) {
	for _, host := range []Host{{}, newSampleHost()} {
		encoded, err := host.Encode()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		host, err := Decode(input)
		if err != nil {
			return
		}
		encoded, err := host.Encode()
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if reencoded, err := decoded.Encode(); err != nil || !bytes.Equal(reencoded, encoded) {
			t.Fatalf("the second encoding differs from the first; error %v", err)
		}
	})
}
