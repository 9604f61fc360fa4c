package record

import "github.com/bulrush-network/bulrush/client"

// BuildClientNetwork returns r.Network in the form that the public client takes.
func (r *Run) BuildClientNetwork() *client.Network {
	set := r.Network.Validators
	return &client.Network{
		ChainID: r.Network.ChainID, Parameters: client.Parameters(r.Network.Parameters),
		Validators: &client.ValidatorSet{Keys: set.Keys, Weights: set.Weights, TotalWeight: set.TotalWeight},
	}
}
