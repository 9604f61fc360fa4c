package catchup

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// pollAllowance covers targetCommitCount commits, a certificate and a checkpoint.
	pollAllowance = 512 << 10
	// maxUnverifiedPushBytes limits the records of a push without new commits whose certificate is not verified.
	maxUnverifiedPushBytes = 16 << 10
)

// ComputeResponseAllowance returns the bytes beyond its read limit that a peer may send for the request encoded.
func ComputeResponseAllowance(encoded []byte) int {
	sent, _ := decodeRequest(encoded) // The node has encoded it itself.
	switch sent.query {
	case queryRange, querySubscribe:
		return 0
	case queryCommits:
		return pollAllowance
	case queryCredit, queryPadding:
		// The transport charges a small message more than its size.
		return 2 * int(min(sent.argument, maxWindowBytes))
	}
	return transport.MaxMessageSize
}

// checkFields rejects a response with a field that no correct server sets for its query.
func (r *response) checkFields() error {
	hasContent, hasRecords, hasCommits := len(r.content) != 0, len(r.records) != 0, len(r.commits) != 0
	var isValid bool
	switch r.query {
	case queryRange:
		isValid = !hasContent && !hasRecords && !hasCommits && r.certificate == nil && r.checkpoint == nil
	case queryCommits:
		isValid = (!hasContent || len(r.content) == len(outOfServiceContent)) && !hasRecords
	case querySubscribe:
		isValid = !hasContent && r.retryAfter == 0 && len(r.records) <= len(r.commits) && hasCommits == (r.certificate != nil)
	case queryBlocks, queryBackfill:
		isValid = !hasContent && !hasCommits
	default:
		isValid = !hasRecords && !hasCommits
	}
	if !isValid {
		return fmt.Errorf("%w: response to query %d has a field that the query does not select", chain.ErrInvalid, r.query)
	}
	return nil
}

// verifyHeldPart checks the commits and blocks of a push that the client already holds.
// Their bytes earn new credit too, so a source could otherwise pad each push with them.
func (c *Client) verifyHeldPart(push *response) error {
	provenHeight, recordBytes := c.GetProvenCommit().Height, 0
	for index := range push.commits {
		commit := &push.commits[index]
		if commit.Height > provenHeight {
			break
		}
		if index+1 < len(push.commits) && (push.commits[index+1].Height != commit.Height+1 || push.commits[index+1].Previous != commit.ComputeHash()) {
			return fmt.Errorf("%w: commit %d does not extend the one before", chain.ErrInvalid, commit.Height+1)
		}
		if index < len(push.records) {
			if err := verifyRecord(push.records[index], commit); err != nil {
				return err
			}
			recordBytes += getRecordSize(push.records[index])
		}
	}
	if lastHeight := push.height + chain.Height(len(push.commits)) - 1; lastHeight != push.certificate.Commit.Height {
		return fmt.Errorf("%w: %d commits from height %d do not end at their certificate", chain.ErrInvalid, len(push.commits), push.height)
	} else if lastHeight > provenHeight || recordBytes <= maxUnverifiedPushBytes {
		return nil
	}
	err := c.config.Network.VerifyCertificate(push.certificate, c.config.Verifier)
	return err
}
