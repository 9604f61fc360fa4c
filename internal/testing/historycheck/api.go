//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/types"
)

// Transfer has hex addresses. encodeRequest converts the recipient.
type Transfer struct {
	Sender    string `json:"sender"`
	Recipient string `json:"recipient"`
	Amount    uint64 `json:"amount,string"`
	PaymentID uint64 `json:"payment_id,string"`
	ExpiresAt uint64 `json:"expires_at,string"`
	MaxFee    uint64 `json:"max_fee,string"`
	Reference string `json:"reference,omitempty"`
	Signature string `json:"signature"`
}

type Result struct {
	ID           string   `json:"id"`
	Status       string   `json:"status"`
	Reason       string   `json:"reason,omitempty"`
	Retryable    bool     `json:"retryable,omitempty"`
	RetryAfterMs int      `json:"retry_after_ms,omitempty"`
	Outcome      string   `json:"outcome,omitempty"`
	Height       uint64   `json:"height,string,omitempty"`
	Index        int      `json:"index,omitempty"`
	Threshold    int      `json:"threshold_percent,omitempty"`
	Path         []string `json:"path,omitempty"`
	Receipt
}

// Receipt is what a response states about the block of a transfer.
type Receipt struct {
	BlockTimeMs uint64 `json:"block_time_ms,string,omitempty"`
	Fee         uint64 `json:"fee,string,omitempty"`
}

type ExpiryProof struct {
	Height  uint64 `json:"height,string"`
	Absence []byte `json:"absence,omitempty"`
}

type AccountProof struct {
	CommitHeight uint64 `json:"commit_height,string"`
	Proof        []byte `json:"proof"`
}

type Entry struct {
	ID       string    `json:"id"`
	Outcome  string    `json:"outcome"`
	Transfer *Transfer `json:"transfer,omitempty"`
}

type Position struct {
	Height uint64 `json:"height,string"`
	Index  int    `json:"index"`
}

type PositionedEntry struct {
	Entry Entry `json:"entry"`
	Position
	Path []string `json:"path,omitempty"`
	Receipt
	CollectedFees uint64 `json:"collected_fees,string,omitempty"`
}

type Block struct {
	Height    uint64  `json:"height,string"`
	Hash      string  `json:"hash"`
	Era       uint64  `json:"era,string"`
	Round     int     `json:"round"`
	Proposer  int     `json:"proposer"`
	Threshold int     `json:"threshold_percent"`
	Commit    []byte  `json:"commit"`
	Entries   []Entry `json:"entries,omitempty"`
	Receipt
}

type CommitChain struct {
	Commits     [][]byte `json:"commits,omitempty"`
	Certificate []byte   `json:"certificate,omitempty"`
	SummitProof []byte   `json:"summit_proof,omitempty"`
}

type Evidence struct {
	ValidatorIndex int    `json:"validator_index"`
	Era            uint64 `json:"era,string"`
	Record         []byte `json:"record"`
}

type BlockRange struct {
	FromHeight    uint64 `json:"from_height,omitempty"`
	ToHeight      uint64 `json:"to_height,omitempty"`
	Threshold     int    `json:"threshold_percent,omitempty"`
	WithTransfers bool   `json:"with_transfers,omitempty"`
	HeadersOnly   bool   `json:"headers_only,omitempty"`
}

// Request is the union of the request messages.
type Request struct {
	Transfers         []*Transfer `json:"transfers,omitempty"`
	ID                string      `json:"id,omitempty"`
	Address           string      `json:"address,omitempty"`
	Height            uint64      `json:"height,omitempty"`
	Threshold         int         `json:"threshold_percent,omitempty"`
	TimeoutMs         int         `json:"timeout_ms,omitempty"`
	WaitMs            int         `json:"wait_ms,omitempty"`
	WithPath          bool        `json:"with_path,omitempty"`
	AcceptSummitProof bool        `json:"accept_summit_proof,omitempty"`
	From              *Position   `json:"from,omitempty"`
	Limit             int         `json:"limit,omitempty"`
	Range             *BlockRange `json:"range,omitempty"`
	WithProof         bool        `json:"with_proof,omitempty"`
	WaitForNewBlocks  bool        `json:"wait_for_new_blocks,omitempty"`
	FirstEpoch        int         `json:"first_epoch,omitempty"`
	// HasHexRecipients is only recorded. It omits the conversion of the recipients to Bech32m.
	HasHexRecipients bool `json:"has_hex_recipients,omitempty"`
}

// Response is the union of the response messages and the error body.
type Response struct {
	Code             string           `json:"code,omitempty"`
	Message          string           `json:"message,omitempty"`
	Results          []Result         `json:"results,omitempty"`
	Result           *Result          `json:"result,omitempty"`
	Entry            *PositionedEntry `json:"entry,omitempty"`
	CommitChain      *CommitChain     `json:"commit_chain,omitempty"`
	Exists           bool             `json:"exists,omitempty"`
	Balance          uint64           `json:"balance,string,omitempty"`
	SpendableBalance uint64           `json:"spendable_balance,string,omitempty"`
	EntryCount       uint64           `json:"entry_count,string,omitempty"`
	Proof            []byte           `json:"proof,omitempty"`
	Earlier          *AccountProof    `json:"earlier,omitempty"`
	Later            *AccountProof    `json:"later,omitempty"`
	Proofs           []ExpiryProof    `json:"proofs,omitempty"`
	IsStale          bool             `json:"is_stale,omitempty"`
	IsVoting         bool             `json:"is_voting,omitempty"`
	SigningRole      string           `json:"signing_role,omitempty"`
	ExpiresAt        uint64           `json:"expires_at,string,omitempty"`
	Receipt
	Height          uint64            `json:"height,string,omitempty"`
	Entries         []PositionedEntry `json:"entries,omitempty"`
	Next            *Position         `json:"next,omitempty"`
	Blocks          []Block           `json:"blocks,omitempty"`
	FinalHeight     uint64            `json:"final_height,string,omitempty"`
	State           string            `json:"state,omitempty"`
	Reason          string            `json:"reason,omitempty"`
	Era             uint64            `json:"era,string,omitempty"`
	Round           int               `json:"round,omitempty"`
	Threshold       int               `json:"threshold_percent,omitempty"`
	FinalizedHeight uint64            `json:"finalized_height,string,omitempty"`
	EarliestHeight  uint64            `json:"earliest_height,string,omitempty"`
	PendingCount    int               `json:"pending_count,omitempty"`
	ReachableWeight uint64            `json:"reachable_weight,string,omitempty"`
	Peers           []struct {
		ValidatorIndex int  `json:"validator_index"`
		IsConnected    bool `json:"is_connected"`
	} `json:"peers,omitempty"`
	Evidence    []Evidence `json:"evidence,omitempty"`
	Transitions [][]byte   `json:"transitions,omitempty"`
}

// Call is one recorded request with its response. HTTPStatus is 0 after a transport error.
type Call struct {
	Node       int
	Method     string
	Tag        string `json:",omitempty"`
	Start, End time.Duration
	HTTPStatus int
	Request    Request
	Response   Response
}

func (c *Call) isSuccess() bool { return c.HTTPStatus == http.StatusOK }

func (n *Node) callMethod(method string, request Request) *Call {
	return n.callTagged(method, "", request)
}

// callTagged sends and records one request. A method that starts with a slash is a GET of that path.
func (n *Node) callTagged(method, tag string, request Request) *Call {
	c := n.cluster
	call := &Call{Node: n.index, Method: method, Tag: tag, Request: request}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(request.TimeoutMs+request.WaitMs+4000)*time.Millisecond)
	defer cancel()
	var httpRequest *http.Request
	if strings.HasPrefix(method, "/") {
		httpRequest, _ = http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.apiAddress+method, nil)
	} else {
		body := c.encodeRequest(method, request)
		httpRequest, _ = http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/bulrush.v1.BulrushService/%s", n.apiAddress, method), bytes.NewReader(body))
		httpRequest.GetBody = nil
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	call.Start = c.getTime()
	httpResponse, err := n.client.Do(httpRequest)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(httpResponse.Body)
		httpResponse.Body.Close()
	}
	call.End = c.getTime()
	if err != nil {
		call.Response.Code = "transport"
		if strings.Contains(err.Error(), "connection refused") {
			// No process has received the request, so it is not recorded.
			time.Sleep(5 * time.Millisecond)
			return call
		}
	} else if call.HTTPStatus = httpResponse.StatusCode; strings.HasPrefix(method, "/") {
		call.Response.Message = strings.TrimSpace(string(body))
	} else if err := json.Unmarshal(body, &call.Response); err != nil {
		call.Response = Response{Code: "unparsable", Message: fmt.Sprintf("%v: %.200s", err, body)}
	}
	c.recordMutex.Lock()
	c.record.Calls = append(c.record.Calls, call)
	c.recordMutex.Unlock()
	if epoch := parseLimitingEpoch(&call.Response); epoch != 0 && method != "ListTransitions" {
		n.callMethod("ListTransitions", Request{FirstEpoch: epoch}) // checkThresholdRefusal needs it.
	} else if slices.ContainsFunc(call.Response.Results, func(result Result) bool { return result.Reason == "threshold_unreachable" }) {
		n.callMethod("ListTransitions", Request{FirstEpoch: 1}) // hasLimitingTransition needs it.
	}
	return call
}

func (c *Cluster) encodeRequest(method string, request Request) []byte {
	var transfers []any
	for _, transfer := range request.Transfers {
		converted := *transfer
		if !request.HasHexRecipients {
			converted.Recipient = types.FormatAddress(types.Hash(decodeHex(c.record.ChainID)), types.PublicKey(decodeHex(transfer.Recipient)))
		}
		if method == "GetExpiryProofs" {
			transfers = append(transfers, map[string]any{"id": computeTransferID(c.record.ChainID, transfer), "expires_at": transfer.ExpiresAt})
		} else {
			transfers = append(transfers, converted)
		}
	}
	request.HasHexRecipients = false
	body, err := json.Marshal(struct {
		Request
		Transfers []any `json:"transfers,omitempty"`
	}{request, transfers})
	requireSuccess(err)
	return body
}
