//go:build linux

package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// Record holds every request, response and fault of one run. It is the checker's only input.
type Record struct {
	Workload       string
	Seed           uint64
	ChainID        string
	MinimumBalance uint64
	Fee            uint64
	WindowSeconds  uint64
	Balances       map[string]uint64
	Nodes          []NodeDescription
	// Transfers holds every transfer that a client signed or forged, by id.
	Transfers map[string]Transfer
	// Blocks holds each distinct block content, by the digest that BlockRead.Digests refers to.
	Blocks      map[string]Block
	Submissions []Submission
	// CommandResults holds the output of `bulrush transfer`, which runs once per transfer.
	CommandResults []Result
	BlockReads     []BlockRead
	AccountReads   []AccountRead
	Lookups        []Lookup
	StatusReads    []StatusRead
	Evidence       []EvidenceRead
	FailedCalls    []FailedCall
	Faults         []Fault
	Expectations   []Expectation
	Absences       []AbsenceRead
	Certificates   []CertificateRead
	Exports        []Export
	// SettlementHeight is the highest final height before the first submission with IsSettlement.
	SettlementHeight uint64
	// Payouts is set by the workload of that name.
	Payouts *PayoutRecord
}

type NodeDescription struct {
	Name            string
	PublicKey       string
	IsValidator     bool
	Threshold       int
	HasDuplicateKey bool
}

// Call is the node index and the time interval of one request, relative to the start of the run.
type Call struct {
	Node       int
	Start, End time.Duration
}

type Submission struct {
	Call
	Threshold int
	IDs       []string
	// Results is empty if the call failed, in which case the node may have accepted the transfers.
	Results []Result
	// IsSettlement marks the resends that follow the last fault.
	IsSettlement bool `json:",omitempty"`
}

// AbsenceRead is a response of GetExpiryProofs for a transfer that the node has reported as expired.
type AbsenceRead struct {
	Call
	ID      string
	Height  uint64
	Absence []byte
}

type CertificateRead struct {
	Call
	Certificate []byte
}

// Export summarizes the account list of a stopped node.
type Export struct {
	Node   int
	Height uint64
	// Supply is the sum of the rows.
	Supply uint64
	Digest string
}

// PayoutRecord describes equal payments from Payer, each with a payment file of its own.
type PayoutRecord struct {
	Payer string
	// StoredIDs holds, for each payout, the id of the transfer in its file after the run.
	StoredIDs []string
	// Results holds every terminal result that the Go client has returned.
	Results []PayoutResult
	// LieCounts holds the number of false responses of each kind.
	LieCounts map[string]int
}

type PayoutResult struct {
	PayoutIndex int
	Result      Result
}

type BlockRead struct {
	Call
	Threshold   int
	FromHeight  uint64
	FinalHeight uint64
	Digests     []string
	// LowestThreshold is the minimum threshold_percent of the returned blocks.
	LowestThreshold int
	// IsAudit marks the reads that follow the last fault.
	IsAudit bool
}

type AccountRead struct {
	Call
	Address string
	Account Account
}

type Lookup struct {
	Call
	ID string
	// Result.Status is "not_found" if the call failed with that code.
	Result Result
}

type StatusRead struct {
	Call
	Status Status
}

type EvidenceRead struct {
	Call
	PublicKey string
}

// FailedCall is a response with an error code that docs/api.md does not list.
type FailedCall struct {
	Call
	Method, Code, Message string
}

type Fault struct {
	Time   time.Duration
	Node   int
	Action string
	Detail string
}

// Values of Fault.Action that the checker interprets.
const (
	actionStart          = "start"
	actionExit           = "exit"
	actionUnexpectedExit = "unexpected_exit"
	actionDataLoss       = "data_loss"
)

// Expectation is a liveness or isolation condition that applies to Nodes from Start to End.
type Expectation struct {
	Kind       string
	Label      string
	Nodes      []int
	Start, End time.Duration
}

// Values of Expectation.Kind.
const (
	// kindProgress requires each node to report a block that was not final at Start.
	kindProgress = "progress"
	// kindResumption is kindProgress with the limits of P8 on rounds and time.
	kindResumption = "resumption"
	// kindMinority requires each node to finalize no new transfer and to refuse submissions.
	kindMinority = "minority"
	// kindReturn requires each validator to report the state voting, and each observer observing.
	kindReturn = "return"
)

func writeRecord(path string, record *Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	return errors.Join(json.NewEncoder(writer).Encode(record), writer.Close(), file.Close())
}

func readRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := new(Record)
	reader, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(reader).Decode(record)
	}
	if err != nil {
		return nil, fmt.Errorf("decode record %s: %w", path, err)
	}
	return record, nil
}
