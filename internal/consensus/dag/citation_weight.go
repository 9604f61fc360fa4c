package dag

import "github.com/bulrush-network/bulrush/internal/chain"

// FindCitingQuorumVote reports whether a quorum, including creator, cites a unit of creator from era
// and sequence on, and returns the greatest height that their latest units vote for.
func (d *DAG) FindCitingQuorumVote(creator chain.ValidatorIndex, era chain.Era, sequence uint32) (height chain.Height, found bool) {
	var citingWeight chain.Weight
	for index, weight := range d.Validators.Weights {
		latest := d.GetLatest(chain.ValidatorIndex(index))
		if latest != nil && !d.IsFaulty(latest.Creator) && (latest.Creator == creator || d.citesFromSequence(latest, creator, era, sequence)) {
			citingWeight, height = citingWeight+weight, max(height, latest.Vote.Height)
		}
	}
	return height, d.Validators.IsQuorum(citingWeight)
}

func (d *DAG) citesFromSequence(unit *Unit, creator chain.ValidatorIndex, era chain.Era, sequence uint32) bool {
	cited := d.GetCited(unit.Panorama, creator)
	return cited != nil && (cited.Body.Era > era || cited.Sequence >= sequence)
}
