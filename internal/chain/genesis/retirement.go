package genesis

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	retirementFormat = " key=%x era=%d weight=%d total_weight=%d previous_weight=%d previous_total_weight=%d lease_era=%d final_height=%d ancestors=%s"
	// An export names up to maxAncestorCount commits by the first ancestorPrefixSize bytes of their hashes.
	maxAncestorCount, ancestorPrefixSize = 64, 8
	noAncestors                          = "none"
	// nextWeightsField is omitted if it is empty. Each of its items is the first keyPrefixSize bytes of a key, a colon and a weight.
	nextWeightsField, nextWeightsSeparator, keyPrefixSize = " next_weights=", "+", 8
)

// Retirement states that Weight, of TotalWeight, is in no proof of a block beyond an export, as long as
// the leases of Era last. Its Weight is 0 unless the exported home owns its key's lease and logs its last vote, and TotalWeight after a halt.
type Retirement struct {
	ChainID     chain.Hash      `json:"chain_id"`
	Key         chain.PublicKey `json:"key"`
	Era         chain.Era       `json:"era"`
	Weight      chain.Weight    `json:"weight"`
	TotalWeight chain.Weight    `json:"total_weight"`
	// PreviousWeight and PreviousTotalWeight are those of the era before Era. They are set
	// if the last block ends an epoch without a certificate, so that either set of validators can continue.
	PreviousWeight      chain.Weight `json:"previous_weight,omitempty"`
	PreviousTotalWeight chain.Weight `json:"previous_total_weight,omitempty"`
}

func (r Retirement) appendEncoding(buffer []byte) []byte {
	buffer = append(append(buffer, r.ChainID[:]...), r.Key[:]...)
	for _, value := range []uint64{uint64(r.Era), uint64(r.Weight), uint64(r.TotalWeight), uint64(r.PreviousWeight), uint64(r.PreviousTotalWeight)} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// OwnExport is what one operator states about its export.
type OwnExport struct {
	// Name identifies the operator or the file in errors.
	Name       string
	Commit     ExportedCommit
	Retirement Retirement
}

// GetOwnExport returns what e states about its home.
func (e *Export) GetOwnExport(name string) OwnExport {
	return OwnExport{name, e.GetCommit(), e.Retirement}
}

// SetAncestors takes the hashes of the commits above FinalHeight and below Height, oldest first.
func (e *Export) SetAncestors(hashes []chain.Hash) {
	var prefixes []byte
	for _, hash := range hashes[max(0, len(hashes)-maxAncestorCount):] {
		prefixes = append(prefixes, hash[:ancestorPrefixSize]...)
	}
	e.Ancestors = hex.EncodeToString(prefixes)
}

// SetNextWeights takes the weights, after an uncertified change of the validators, of the keys that keep their leases through it.
func (e *Export) SetNextWeights(weights map[chain.PublicKey]chain.Weight) {
	var items []string
	for key, weight := range weights {
		items = append(items, fmt.Sprint(formatKeyPrefix(key), weight))
	}
	slices.Sort(items)
	e.NextWeights = strings.Join(items, nextWeightsSeparator)
}

func formatKeyPrefix(key chain.PublicKey) string {
	return hex.EncodeToString(key[:keyPrefixSize]) + ":"
}

// findNextWeight returns 0 unless NextWeights has a valid item for key.
func (e *Export) findNextWeight(key chain.PublicKey) chain.Weight {
	for item := range strings.SplitSeq(e.NextWeights, nextWeightsSeparator) {
		if text, found := strings.CutPrefix(item, formatKeyPrefix(key)); found {
			if weight, err := strconv.ParseUint(text, 10, 64); err == nil {
				return chain.Weight(weight)
			}
		}
	}
	return 0
}

// precedesLastBlock reports whether retirement is of the era that e ends with an uncertified change of the validators.
func (e *Export) precedesLastBlock(retirement Retirement) bool {
	return retirement.Era+1 == e.Retirement.Era && retirement.TotalWeight == e.Retirement.PreviousTotalWeight
}

// coversCommit reports whether e has every block that can be final among commit and its ancestors.
func (e *Export) coversCommit(commit ExportedCommit) bool {
	if commit.Height >= e.Height {
		return commit == e.GetCommit()
	}
	const size = 2 * ancestorPrefixSize
	depth := e.Height - commit.Height
	return commit.Height <= e.FinalHeight || (depth <= chain.Height(len(e.Ancestors)/size) &&
		strings.HasPrefix(e.Ancestors[len(e.Ancestors)-int(depth)*size:], hex.EncodeToString(commit.Hash[:ancestorPrefixSize])))
}

// CheckOwnExport fails if own is later than e, or contradicts it.
func (e *Export) CheckOwnExport(own OwnExport) error {
	switch commit := own.Commit; {
	case own.Retirement != Retirement{} && own.Retirement.ChainID != e.ChainID:
		return fmt.Errorf("%s has exported chain %s, but the export is of chain %s", own.Name, own.Retirement.ChainID, e.ChainID)
	case commit.Height > e.Height:
		return fmt.Errorf("%s has exported height %d, so the export of height %d is outdated; use the highest export", own.Name, commit.Height, e.Height)
	case commit.Height == e.Height && commit.Hash != e.CommitHash:
		return fmt.Errorf("%s has exported height %d with commit hash %s, but the export has %s", own.Name, commit.Height, commit.Hash, e.CommitHash)
	}
	return nil
}

// CheckRetiredWeight fails unless the homes of e and others keep every quorum from a block beyond e, in the past and
// in the future. A stalled chain moves no lease, so their standbys and copies cannot sign either.
// Each of others has passed CheckOwnExport.
func (e *Export) CheckRetiredWeight(others []OwnExport) (weight, totalWeight chain.Weight, err error) {
	if e.Retirement == (Retirement{}) {
		return 0, 0, fmt.Errorf("an earlier release wrote the export, so it may omit final blocks above height %d; export its home again", e.Height)
	}
	totalWeight = e.Retirement.TotalWeight
	weights, causes := map[chain.PublicKey]chain.Weight{}, ""
	exports := append([]OwnExport{e.GetOwnExport("the export")}, others...)
	for _, own := range exports {
		var cause string
		retirement, endHeight := own.Retirement, own.Commit.Height
		if e.NextWeights != "" && retirement.Weight != 0 && e.precedesLastBlock(retirement) {
			// That home cannot catch up to a block without a certificate, so e states its weight after that block.
			retirement.Era, retirement.TotalWeight, endHeight = e.Retirement.Era, totalWeight, e.Height
			retirement.PreviousWeight, retirement.Weight = retirement.Weight, e.findNextWeight(retirement.Key)
		}
		switch {
		case retirement == Retirement{}:
			cause = "an earlier release wrote it; export that home again"
		case retirement.Weight == 0 && retirement.PreviousWeight != 0:
			cause = fmt.Sprintf("its key or lease ends with block %d", endHeight)
		case retirement.Weight == 0:
			cause = "its home has no signing lease, or has signed nothing since its `init` or rebuild"
		case retirement.Era < e.LeaseEra || retirement.TotalWeight != totalWeight:
			cause = fmt.Sprintf("it is of era %d, and leases or validators changed in era %d; let that home catch up, and export it again", retirement.Era, e.LeaseEra)
		case !e.coversCommit(own.Commit):
			cause = fmt.Sprintf("its block %d is on another branch", own.Commit.Height)
		default:
			weights[retirement.Key] = max(weights[retirement.Key], retirement.Weight)
			continue
		}
		causes += fmt.Sprintf("\n%s does not count: %s", own.Name, cause)
	}
	if weight, err = e.sumRetiredWeight(weights, totalWeight, causes); err == nil {
		err = e.checkPreviousWeight(exports)
	}
	return weight, totalWeight, err
}

// checkPreviousWeight fails if the validators before an uncertified change can have finalized another block in place of it.
func (e *Export) checkPreviousWeight(exports []OwnExport) error {
	totalWeight, weights := e.Retirement.PreviousTotalWeight, map[chain.PublicKey]chain.Weight{}
	if totalWeight == 0 {
		return nil
	}
	for _, own := range exports {
		switch retirement := own.Retirement; {
		case !e.coversCommit(own.Commit):
		case retirement.Era == e.Retirement.Era && retirement.PreviousTotalWeight == 0:
			// That home holds the certificate.
			return nil
		case retirement.Era == e.Retirement.Era:
			weights[retirement.Key] = max(weights[retirement.Key], retirement.PreviousWeight)
		case e.precedesLastBlock(retirement):
			weights[retirement.Key] = max(weights[retirement.Key], retirement.Weight)
		}
	}
	_, err := e.sumRetiredWeight(weights, totalWeight, "\nThat block changes the validators and has no certificate, so the weights before the change count too")
	return err
}

// sumRetiredWeight returns the sum of weights, and an error that ends with causes if it is under a third of totalWeight.
func (e *Export) sumRetiredWeight(weights map[chain.PublicKey]chain.Weight, totalWeight chain.Weight, causes string) (weight chain.Weight, err error) {
	for _, keyWeight := range weights {
		weight = min(weight+min(keyWeight, totalWeight), totalWeight)
	}
	if weight == 0 || 3*weight < totalWeight {
		err = fmt.Errorf("validators of weight %d of %d have exported, expected at least a third, so the others may finalize blocks above height %d%s",
			weight, totalWeight, e.Height, causes)
	}
	return weight, err
}

func (e *Export) formatRetirement() string {
	ancestors, retirement := e.Ancestors, &e.Retirement
	if ancestors == "" {
		ancestors = noAncestors
	}
	text := fmt.Sprintf(retirementFormat, retirement.Key[:], retirement.Era, retirement.Weight, retirement.TotalWeight,
		retirement.PreviousWeight, retirement.PreviousTotalWeight, e.LeaseEra, e.FinalHeight, ancestors)
	if e.NextWeights != "" {
		text += nextWeightsField + e.NextWeights
	}
	return text
}

// parseRetirement reads the result of formatRetirement at the start of text.
func (e *Export) parseRetirement(text string) error {
	var key []byte
	retirement := &e.Retirement
	_, err := fmt.Sscanf(text, retirementFormat, &key, &retirement.Era, &retirement.Weight, &retirement.TotalWeight,
		&retirement.PreviousWeight, &retirement.PreviousTotalWeight, &e.LeaseEra, &e.FinalHeight, &e.Ancestors)
	if retirement.ChainID = e.ChainID; e.Ancestors == noAncestors {
		e.Ancestors = ""
	}
	copy(retirement.Key[:], key)
	_, rest, _ := strings.Cut(text, nextWeightsField)
	e.NextWeights, _, _ = strings.Cut(rest, " ")
	if totalWeight := max(retirement.TotalWeight, retirement.PreviousTotalWeight); err == nil && totalWeight > chain.MaxTotalWeight {
		err = fmt.Errorf("total_weight is %d, expected at most %d", totalWeight, chain.MaxTotalWeight)
	}
	return err
}
