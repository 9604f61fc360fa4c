package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// accountListChanges falsifies the responses to FindAccounts.
type accountListChanges struct {
	bulrushv1connect.BulrushServiceClient
	change func(*bulrushv1.FindAccountsResponse)
}

func (c accountListChanges) FindAccounts(ctx context.Context, request *connect.Request[bulrushv1.FindAccountsRequest]) (*connect.Response[bulrushv1.FindAccountsResponse], error) {
	response, err := c.BulrushServiceClient.FindAccounts(ctx, request)
	if err == nil {
		c.change(response.Msg)
	}
	return response, err
}

func TestOneNodeCannotInventOrHideAnAccount(t *testing.T) {
	runCases(t, map[string]func(*bulrushv1.FindAccountsResponse){
		"hidden":        func(response *bulrushv1.FindAccountsResponse) { response.Accounts[0].Exists = false },
		"omitted":       func(response *bulrushv1.FindAccountsResponse) { response.Accounts = nil },
		"invented":      func(response *bulrushv1.FindAccountsResponse) { response.Accounts[1].Exists = true },
		"another proof": func(response *bulrushv1.FindAccountsResponse) { response.Accounts[1] = response.GetAccounts()[0] },
	}, func(t *testing.T, change func(*bulrushv1.FindAccountsResponse)) {
		client, _ := startClient(t, buildChain(t, 2), Config{}, nil, nil)
		preferFirstNode(client)
		lying, isChanged := findNode(client, 0), false
		changes := accountListChanges{lying.getService(), func(response *bulrushv1.FindAccountsResponse) {
			change(response)
			isChanged = true
		}}
		lying.getService = func() bulrushv1connect.BulrushServiceClient { return changes }
		if exists, err := client.HasAccounts(t.Context(), []Address{getTestAddress(0), {1}}); err != nil || !isChanged || !slices.Equal(exists, []bool{true, false}) {
			t.Errorf("the result is %v with error %v and isChanged %t, expected [true false]", exists, err, isChanged)
		}
	})
}

func TestSilentNodeDoesNotDelayAHexRecipient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 2)
		client, _ := startClient(t, ledger, Config{}, waitingBackend{ledger}, nil)
		expected, start := getTestAddress(0), time.Now()
		if address, err := client.ResolveRecipient(t.Context(), expected.String()); address != expected || err != nil || time.Since(start) > time.Second {
			t.Errorf("the recipient is %s with error %v after %s, expected %s within 1s", address, err, time.Since(start), expected)
		}
	})
}
