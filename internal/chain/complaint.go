package chain

import "github.com/bulrush-network/bulrush/internal/chain/codec"

const (
	// MaxComplaintAge is the number of earlier rounds that a block can complain about.
	MaxComplaintAge = 16
	// MaxLeaderCount is the number of leader ranks that a Complaint can name.
	MaxLeaderCount = 16
	// MaxComplaints limits the complaints of one block.
	MaxComplaints = 32
)

// Complaint is a proposer's report that the turn of one leader in an earlier round was missed or poor.
// It has the age of that round, minus 1, in its high four bits, and the leader's rank in its low four.
type Complaint uint8

// NewComplaint takes an age of 1 to MaxComplaintAge rounds and a rank below MaxLeaderCount.
func NewComplaint(age Round, rank int) Complaint { return Complaint(int(age-1)*MaxLeaderCount + rank) }

// GetAge returns the number of rounds from the turn to the block with the complaint.
func (c Complaint) GetAge() Round { return Round(c)/MaxLeaderCount + 1 }

// GetRank returns the leader's rank in the schedule of that round.
func (c Complaint) GetRank() int { return int(c) % MaxLeaderCount }

func appendComplaints(buffer []byte, complaints []Complaint) []byte {
	buffer = codec.AppendCount(buffer, len(complaints))
	for _, complaint := range complaints {
		buffer = append(buffer, byte(complaint))
	}
	return buffer
}

func readComplaints(reader *codec.Reader) (complaints []Complaint) {
	for index := range reader.ReadCount(MaxComplaints, 1) {
		complaints = append(complaints, Complaint(reader.ReadUint8()))
		if index > 0 && complaints[index] <= complaints[index-1] {
			reader.Failf("complaint %d of a block is not above the one before it", index)
		}
	}
	return complaints
}
