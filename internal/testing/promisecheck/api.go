//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"
)

const defaultThreshold = 33

var documentedErrorCodes = []string{"invalid_argument", "not_found", "out_of_range", "failed_precondition", "unavailable", "deadline_exceeded", "resource_exhausted"}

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
	ID        string   `json:"id"`
	Status    string   `json:"status"`
	Reason    string   `json:"reason,omitempty"`
	Outcome   string   `json:"outcome,omitempty"`
	Height    uint64   `json:"height,string,omitempty"`
	Index     int      `json:"index,omitempty"`
	Threshold int      `json:"threshold_percent,omitempty"`
	TimeMs    uint64   `json:"block_time_ms,string,omitempty"`
	Fee       uint64   `json:"fee,string,omitempty"`
	Path      []string `json:"path,omitempty"`
}

type Entry struct {
	ID       string   `json:"id"`
	Outcome  string   `json:"outcome"`
	Transfer Transfer `json:"transfer"`
}

type Block struct {
	Height    uint64  `json:"height,string"`
	Hash      string  `json:"hash"`
	Era       uint64  `json:"era,string"`
	Round     int     `json:"round"`
	Proposer  int     `json:"proposer"`
	Threshold int     `json:"threshold_percent,omitempty"`
	TimeMs    uint64  `json:"block_time_ms,string"`
	Fee       uint64  `json:"fee,string"`
	Commit    []byte  `json:"commit"`
	Entries   []Entry `json:"entries,omitempty"`
}

type Account struct {
	Exists           bool   `json:"exists"`
	Balance          uint64 `json:"balance,string"`
	SpendableBalance uint64 `json:"spendable_balance,string"`
	EntryCount       uint64 `json:"entry_count,string"`
	TimeMs           uint64 `json:"block_time_ms,string"`
	Height           uint64 `json:"height,string"`
}

type Status struct {
	State           string `json:"state"`
	Reason          string `json:"reason,omitempty"`
	SigningRole     string `json:"signing_role,omitempty"`
	Era             uint64 `json:"era,string"`
	Round           int    `json:"round"`
	FinalizedHeight uint64 `json:"finalized_height,string"`
	EarliestHeight  uint64 `json:"earliest_height,string"`
}

type jsonObject = map[string]any

type apiError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func hasErrorCode(err error, code string) bool {
	failure, isAPIError := errors.AsType[*apiError](err)
	return isAPIError && failure.Code == code
}

// callMethod sends one JSON request to the node's public API.
func (n *Node) callMethod(method string, request, response any, timeout time.Duration) (call Call, err error) {
	c := n.cluster
	call = Call{Node: n.index, Start: c.getTime()}
	err = postJSON(n.client, fmt.Sprintf("http://%s/bulrush.v1.BulrushService/%s", n.apiAddress, method), request, response, timeout)
	call.End = c.getTime()
	if failure, isAPIError := errors.AsType[*apiError](err); isAPIError && !slices.Contains(documentedErrorCodes, failure.Code) {
		c.updateRecord(func(r *Record) {
			r.FailedCalls = append(r.FailedCalls, FailedCall{call, method, failure.Code, failure.Message})
		})
	}
	return call, err
}

func postJSON(client *http.Client, url string, request, response any, timeout time.Duration) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// Without GetBody the transport never resends, so ECONNREFUSED implies that no node received the request.
	httpRequest.GetBody = nil
	httpRequest.Header.Set("Content-Type", "application/json")
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return err
	}
	if httpResponse.StatusCode != http.StatusOK {
		failure := new(apiError)
		if json.Unmarshal(body, failure) != nil {
			failure = &apiError{httpResponse.Status, string(body)}
		}
		return failure
	}
	return json.Unmarshal(body, response)
}
