package dag

import "github.com/bulrush-network/bulrush/internal/chain"

// IsCitedByAThird reports whether over a third of the weight, including creator, cites a unit of creator from
// era and sequence on. Fewer validators can lag together and cite each other while a quorum continues.
func (d *DAG) IsCitedByAThird(creator chain.ValidatorIndex, era chain.Era, sequence uint32) bool {
	citingWeight := d.Validators.Weights[creator]
	for index, weight := range d.Validators.Weights {
		latest := d.GetLatest(chain.ValidatorIndex(index))
		if latest == nil || latest.Creator == creator {
			continue
		}
		if cited := d.GetCited(latest.Panorama, creator); cited != nil && (cited.Body.Era > era || cited.Sequence >= sequence) {
			if citingWeight += weight; d.Validators.ExceedsOneThird(citingWeight) {
				return true
			}
		}
	}
	return false
}
