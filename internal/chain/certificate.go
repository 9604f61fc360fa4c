package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// Certificate proves a commit: a quorum of headers of one era names its block
// as finalized, with its commit hash.
type Certificate struct {
	Commit Commit
	// Headers are in ascending order of creator.
	Headers []*Header
}

// GetThreshold returns the threshold that the signers' weight gives, or 0 if they are no quorum.
func (c *Certificate) GetThreshold(validators *ValidatorSet) Percent {
	var weight Weight
	for _, header := range c.Headers {
		if int(header.Creator) < validators.Len() {
			weight += validators.Weights[header.Creator]
		}
	}
	return validators.GetQuorumThreshold(weight)
}

// GetEra returns the era number that most of the signers' weight in validators names. Verify ties the headers only to
// one era id, so a hostile signer can name any number, but hostile signers are under half of a quorum.
func (c *Certificate) GetEra(validators *ValidatorSet) (era Era) {
	// This is the Boyer-Moore majority vote, with weights.
	var lead Weight
	for _, header := range c.Headers {
		if int(header.Creator) >= validators.Len() {
			continue
		}
		switch weight := validators.Weights[header.Creator]; {
		case header.Body.Era == era:
			lead += weight
		case weight > lead:
			era, lead = header.Body.Era, weight-lead
		default:
			lead -= weight
		}
	}
	return era
}

// Clone returns a copy whose headers do not keep the units that contain them, and so a whole DAG, in memory.
func (c *Certificate) Clone() *Certificate {
	return &Certificate{Commit: c.Commit, Headers: cloneHeaders(c.Headers)}
}

func cloneHeaders(headers []*Header) []*Header {
	clones, values := make([]*Header, len(headers)), make([]Header, len(headers))
	for index, header := range headers {
		values[index], clones[index] = *header, &values[index]
	}
	return clones
}

// Verify checks the certificate against the validators of network, and returns its threshold.
// Network.FindSigners selects that epoch.
func (c *Certificate) Verify(network *Network, verifier Verifier) (Percent, error) {
	commitHash := c.Commit.ComputeHash()
	checks := make([]SignatureCheck, len(c.Headers))
	for index, header := range c.Headers {
		if index > 0 && header.Creator <= c.Headers[index-1].Creator {
			return 0, fmt.Errorf("%w: certificate signer %d is repeated or out of order", ErrInvalid, header.Creator)
		}
		if *network.Validators.GetKey(header.Creator) == VacantKey {
			return 0, fmt.Errorf("%w: certificate signer %d is no validator of epoch %d", ErrInvalid, header.Creator, network.Epoch)
		}
		if header.Body.Finalized != c.Commit.BlockID || header.Body.CommitHash != commitHash || header.Body.EraID != c.Headers[0].Body.EraID {
			return 0, fmt.Errorf("%w: certificate header of validator %d names another block, commit or era", ErrInvalid, header.Creator)
		}
		checks[index] = header.GetSignatureCheck(network.Validators)
	}
	threshold := c.GetThreshold(network.Validators)
	if threshold == 0 {
		return 0, fmt.Errorf("%w: the %d signers of the certificate for height %d are not a quorum", ErrInvalid, len(c.Headers), c.Commit.Height)
	}
	if !verifier.VerifyAll(checks) {
		return 0, fmt.Errorf("%w: certificate for height %d has a bad signature", ErrInvalid, c.Commit.Height)
	}
	return threshold, nil
}

// Append appends the canonical encoding.
func (c *Certificate) Append(buffer []byte) []byte {
	return AppendHeaders(c.Commit.Append(buffer), c.Headers)
}

// ReadCertificate reads one certificate. The caller must Verify it.
func ReadCertificate(reader *codec.Reader, network *Network) *Certificate {
	return &Certificate{Commit: ReadCommit(reader), Headers: ReadHeaders(reader, network)}
}

// Checkpoint is the last block of an era with its certificate. The next era starts from it.
type Checkpoint struct {
	Block       *Block
	Certificate *Certificate
}

// Verify checks the checkpoint as Certificate.Verify does.
func (c *Checkpoint) Verify(network *Network, verifier Verifier) (Percent, error) {
	commit := &c.Certificate.Commit
	if !c.Block.IsLastOfEra() || commit.BlockID != c.Block.ID || commit.Height != c.Block.Height {
		return 0, fmt.Errorf("%w: checkpoint certificate is not for the last block of era %d", ErrInvalid, c.Block.Era)
	}
	return c.Certificate.Verify(network, verifier)
}

// Append appends the canonical encoding.
func (c *Checkpoint) Append(buffer []byte) []byte {
	return c.Certificate.Append(c.Block.Append(buffer))
}

// ReadCheckpoint reads one checkpoint. The caller must Verify it.
func ReadCheckpoint(reader *codec.Reader, network *Network) *Checkpoint {
	return &Checkpoint{Block: ReadBlock(reader, network), Certificate: ReadCertificate(reader, network)}
}

// EraStart is the state that an era starts from.
type EraStart struct {
	Era Era
	ID  Hash
	// Commit belongs to the era's genesis block: the last block of the previous era.
	Commit    Commit
	Standings []Standing
	// Leases has one entry per validator. All are wildcards up to the first era of RulesVersion2.
	Leases []Lease
	Rules  RulesVersion
	// Block is the last block of the previous era, or nil in era 0.
	Block *Block
}

// GetEraStart returns the start of the era that follows checkpoint, or of era 0 if checkpoint is nil.
func (n *Network) GetEraStart(checkpoint *Checkpoint) *EraStart {
	start := &EraStart{Commit: n.GetGenesisCommit(), Standings: make([]Standing, n.FindByEra(0).Validators.Len()), Rules: n.Parameters.Rules}
	if checkpoint != nil {
		start = &EraStart{
			Era: checkpoint.Block.Era + 1, Commit: checkpoint.Certificate.Commit,
			Standings: checkpoint.Block.NextStandings, Rules: checkpoint.Block.GetNextRules(), Block: checkpoint.Block,
		}
	}
	if start.Block != nil && start.Block.hasNextLeases() {
		start.Leases = start.Block.NextLeases
	} else {
		start.Leases = make([]Lease, len(start.Standings))
	}
	start.ID = n.ComputeEraID(start.Era, start.Commit.BlockID, start.Commit.ComputeHash())
	return start
}

// ComputeEraID returns the id of era, which starts from the block with blockID and commitHash.
func (n *Network) ComputeEraID(era Era, blockID, commitHash Hash) Hash {
	return HashParts(DomainEra, n.ChainID[:], binary.BigEndian.AppendUint64(nil, uint64(era)), blockID[:], commitHash[:])
}
