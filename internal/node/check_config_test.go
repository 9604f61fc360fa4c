package node

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCheckReferencesRefusesSettingsThatCannotStart(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	testutil.RequireNoError(t, CheckReferences(only.directory, only.settings))
	for expectedText, editSettings := range map[string]func(*config.Config){
		"api.faucet_amount":      func(c *config.Config) { c.API.FaucetKeyFile, c.API.FaucetAmount = "node.key", 1 },
		"metrics.listen_address": func(c *config.Config) { c.API.ListenAddress, c.Metrics.ListenAddress = "0.0.0.0:9", "localhost:9" },
		"api.listen_address":     func(c *config.Config) { c.Peers.ListenAddress = c.API.ListenAddress },
		"peers.listen_address is 127.0.0.1:9": func(c *config.Config) {
			c.Peers.Addresses, c.API.ListenAddress = map[string]string{"v0": "127.0.0.1:9"}, "127.0.0.1:9"
		},
		"peers.listen_address is :9": func(c *config.Config) {
			c.Peers.AdvertisedAddress, c.API.ListenAddress = "192.0.2.1:9", "127.0.0.1:9"
		},
	} {
		settings := only.settings
		editSettings(&settings)
		testutil.CheckErrorContains(t, CheckReferences(only.directory, settings), expectedText)
	}
}
