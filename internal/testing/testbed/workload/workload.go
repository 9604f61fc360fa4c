// Package workload derives a run's keys, accounts and submissions from the
// scenario and its seed. Every field of submission i but the expiry is a function
// of (seed, i), so each client host computes its own share, and records hold
// indexes in place of transfers. The payment id encodes i, which lets a reader of
// the finalized order map an entry back to its submission.
package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

// Kind is the kind of a submission.
type Kind uint8

// The irregular kinds follow the order of scenario.Misbehavior.ListPercentages.
const (
	// KindValid is a payment that its sender can afford.
	KindValid Kind = iota
	// KindReplay resends the bytes of the submission Original.
	KindReplay
	// KindDoubleSpend is valid, but spends over half of the balance of a sender that does so repeatedly.
	KindDoubleSpend
	// KindOverdraft is valid but exceeds the total supply.
	KindOverdraft
	// KindMistimed has expired before it is sent, or has a window that begins after the run.
	KindMistimed
	// KindBadSignature has a corrupted signature.
	KindBadSignature
	// KindNewAccount is valid and pays an address that has no account.
	KindNewAccount
)

func (k Kind) String() string {
	return [...]string{"valid", "replay", "double_spend", "overdraft", "mistimed", "bad_signature", "new_account"}[k]
}

// SendGrace is the time after the scenario's duration in which a late submission is still attempted.
const SendGrace = time.Second

// MustBeOrdered reports whether a submission of this kind is a valid transfer with an id of its own.
func (k Kind) MustBeOrdered() bool {
	return k != KindReplay && k != KindMistimed && k != KindBadSignature
}

const (
	overdraftAmount = 1 << 52
	// Double spends come from the least active hundredth of the senders, which send nothing else.
	doubleSpenderDivisor = 100
	// Submissions whose indexes differ only in the lowest doubleSpendShift bits share that sender.
	doubleSpendShift = 9
	maxReplayLag     = 1 << 16
	// smallAmountCount is the number of distinct amounts below the minimum balance.
	smallAmountCount = 500
	// payrollRank is the rank of the sender of every payroll.
	payrollRank = scenario.MinAccounts / 2
)

// The streams of random numbers that belong to one submission.
const (
	streamKind = iota
	streamSender
	streamRecipient
	streamVariant
	streamCount
)

// Submission is one scheduled call of a client.
type Submission struct {
	Kind Kind
	// Sender and Recipient are account indexes. A Recipient of at least the account
	// count denotes the new address of the submission Recipient minus that count.
	Sender, Recipient int
	Amount            uint64
	PaymentID         uint64
	// HasReference is set in half of the submissions.
	HasReference bool
	// Original is the index of the submission that a replay repeats.
	Original int
	// IsEarly selects the kind of KindMistimed.
	IsEarly bool
}

// Workload is the schedule of a run. It is safe for concurrent use.
type Workload struct {
	Accounts
	segments        []scenario.RateSegment
	senders, payees *traffic.ZipfSampler
	minimumBalance  uint64
	fee             uint64
	// kindLimits holds the cumulative probabilities of the irregular kinds, in units of 2^-32.
	kindLimits []uint64
	// arrivalTimes has the scheduled time of each submission. It is nil if they are evenly spaced.
	arrivalTimes []time.Duration
	// senderStrideInverse is the inverse of senderStride modulo AccountCount.
	senderStrideInverse int
	keyedRankCount      int
}

// New returns the workload of a validated scenario.
func New(source *scenario.Scenario) *Workload {
	count := source.Accounts.Count
	workload := &Workload{
		Accounts:       Accounts{Seed: source.Seed, AccountCount: count},
		keyedRankCount: defaultKeyedRankCount,
		segments:       source.ListRateSegments(),
		senders:        traffic.NewZipfSampler(count-count/doubleSpenderDivisor, source.Accounts.Skew),
		payees:         traffic.NewZipfSampler(count, source.Accounts.Skew),
		minimumBalance: source.GetChainParameters().MinimumBalance,
		fee:            source.GetChainParameters().TransferFee,
	}
	workload.senderStrideInverse = int(new(big.Int).ModInverse(big.NewInt(senderStride), big.NewInt(int64(count))).Int64())
	limit := uint64(0)
	for _, percentage := range source.Clients.Misbehavior.ListPercentages() {
		limit += uint64(percentage * (1 << 32) / 100)
		workload.kindLimits = append(workload.kindLimits, limit)
	}
	if source.Load.IsPoisson {
		workload.drawArrivalTimes()
	}
	return workload
}

func (w *Workload) drawArrivalTimes() {
	random := rand.New(rand.NewPCG(w.Seed, 0))
	for index, next := range w.segments[1:] {
		segment := w.segments[index]
		w.arrivalTimes = append(w.arrivalTimes, traffic.DrawArrivalTimes(random, next.FirstIndex-segment.FirstIndex, segment.Start, next.Start)...)
	}
}

func (w *Workload) findSegment(index int) scenario.RateSegment {
	return w.segments[sort.Search(len(w.segments), func(position int) bool { return w.segments[position].FirstIndex > index })-1]
}

// FindIndex returns the index of the first submission that is scheduled at or after at.
func (w *Workload) FindIndex(at time.Duration) int {
	return sort.Search(w.Len(), func(index int) bool { return w.GetTime(index) >= at })
}

// Len returns the number of submissions.
func (w *Workload) Len() int { return w.segments[len(w.segments)-1].FirstIndex }

// GetTime returns the scheduled time of submission index. It is negative in the warm-up.
func (w *Workload) GetTime(index int) time.Duration {
	if w.arrivalTimes != nil {
		return w.arrivalTimes[index]
	}
	segment := w.findSegment(index)
	return segment.Start + time.Duration(index-segment.FirstIndex)*time.Second/time.Duration(segment.Rate)
}

// GetSubmission returns submission index.
func (w *Workload) GetSubmission(index int) Submission {
	submission := Submission{
		Kind:      w.GetKind(index),
		Sender:    w.GetSenderAccount(w.senders.DrawRank(w.drawRandom(index, streamSender))),
		Recipient: w.GetPayeeAccount(w.payees.DrawRank(w.drawRandom(index, streamRecipient))),
		Amount:    w.minimumBalance + uint64(index),
		PaymentID: w.getPaymentIDMask() ^ uint64(index), HasReference: w.drawRandom(index, streamKind)&1 == 0,
	}
	variant := w.drawRandom(index, streamVariant)
	switch submission.Kind {
	case KindValid:
		if int(variant%100) < w.findSegment(index).PayrollPercent {
			submission.Sender = w.GetSenderAccount(payrollRank)
		}
	case KindReplay:
		original := w.drawOriginal(index)
		submission = w.GetSubmission(original)
		submission.Kind, submission.Original = KindReplay, original
	case KindDoubleSpend:
		rank := w.AccountCount - 1 - index>>doubleSpendShift%(w.AccountCount/doubleSpenderDivisor)
		submission.Sender, submission.Amount = w.GetSenderAccount(rank), getGenesisBalance(rank)/5*3
	case KindOverdraft:
		submission.Amount += overdraftAmount
	case KindMistimed:
		submission.IsEarly = variant&1 == 0
	case KindNewAccount:
		submission.Recipient = w.AccountCount + index
		if variant&1 == 0 {
			submission.Amount = 1 + variant%min(smallAmountCount, w.minimumBalance)
		}
	}
	return submission
}

// GetKind returns the kind of submission index.
func (w *Workload) GetKind(index int) Kind {
	kind := w.drawKind(index)
	if kind == KindReplay {
		if original := w.drawOriginal(index); original < 0 || w.drawKind(original) != KindValid {
			return KindValid
		}
	}
	return kind
}

func (w *Workload) drawOriginal(index int) int {
	// The lag is log-uniform, so replays reach both pending and final transfers.
	variant := w.drawRandom(index, streamVariant)
	return index - 1 - int(variant%maxReplayLag)>>(variant>>60)
}

// GetClientIndex returns which of clientCount clients sends submission.
func GetClientIndex(submission Submission, clientCount int) int {
	return int(traffic.MixBits(uint64(submission.Sender)) % uint64(clientCount))
}

// getPaymentIDMask has its top bit set, so that every payment id has the size of a random one.
func (w *Workload) getPaymentIDMask() uint64 { return traffic.MixBits(w.Seed) | 1<<63 }

// GuessIndex returns the only submission that can have paymentID. The caller must compare the remaining fields.
func (w *Workload) GuessIndex(paymentID uint64) (int, bool) {
	index := paymentID ^ w.getPaymentIDMask()
	return int(index), index < uint64(w.Len())
}

// GetNewAddress returns the recipient of submission index if it is of KindNewAccount.
// The address is a point of the curve, because nodes refuse any other.
func (w *Workload) GetNewAddress(index int) chain.PublicKey {
	address := deriveSeed(w.Seed, "new address", index)
	for sigverify.ValidatePublicKey(address) != nil {
		address[8]++
	}
	return address
}

func (w *Workload) drawKind(index int) Kind {
	value := w.drawRandom(index, streamKind) >> 32
	for position, limit := range w.kindLimits {
		if value < limit {
			return KindReplay + Kind(position)
		}
	}
	return KindValid
}

func (w *Workload) drawRandom(index, stream int) uint64 {
	return traffic.MixBits(traffic.MixBits(w.Seed) + uint64(index*streamCount+stream)*0x9e3779b97f4a7c15)
}

func deriveSeed(seed uint64, purpose string, index int) [32]byte {
	preimage := binary.BigEndian.AppendUint64(make([]byte, 0, 64), seed)
	preimage = binary.BigEndian.AppendUint64(preimage, uint64(index))
	return sha256.Sum256(append(append(preimage, "bulrush testbed "...), purpose...))
}
