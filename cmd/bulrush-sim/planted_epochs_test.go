package main

var plantedEpochBugs = []plantedBug{
	{
		name: "pass a ban on to the next key", path: "internal/consensus/dag/epoch_end.go",
		original: "case slices.Contains(network.RotatedIndexes, index):", replacement: "case slices.Contains(network.RotatedIndexes, index) || int(index) < d.Validators.Len():",
		suite: "changes", expectedChecks: "halt|honest_peer", validatorCount: 7,
	},
	{
		name: "keep the headers of a retired key", path: "internal/replica/epoch.go",
		original: "header != nil && network.KeepsKey(network.FindByEra(header.Body.Era), header.Creator)", replacement: "header != nil",
		suite: "changes", expectedChecks: "honest_peer",
	},
	{
		name: "weigh a certificate by the current set", path: "internal/replica/report.go",
		original: "r.config.Network.GetValidatorsAt(certificate.Commit.Height)", replacement: "r.validators",
		suite: "changes", expectedChecks: "certificate",
	},
	{
		name: "decode the messages of another epoch", path: "internal/replica/epoch_exchange.go",
		original: "sender.epoch == r.config.Network.Epoch", replacement: "true",
		suite: "changes", expectedChecks: "honest_peer",
	},
}
