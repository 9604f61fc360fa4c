package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/bulrush-network/bulrush/client"
)

func ExampleWallet() {
	network, err := client.LoadGenesis("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	key, err := client.LoadKey("payer.key")
	if err != nil {
		log.Fatal(err)
	}
	connected, err := client.New(client.Config{Network: network, Nodes: []string{"http://127.0.0.1:7101", "http://127.0.0.1:7104"}})
	if err != nil {
		log.Fatal(err)
	}
	defer connected.Close()
	recipient, err := connected.ResolveRecipient(context.Background(), os.Args[1])
	if err != nil {
		log.Print(err)
		return
	}
	// However often this program runs or is killed, the invoice is paid at most once.
	payment := client.Payment{Recipient: recipient, Amount: 5000, Reference: "invoice 42"}
	result, err := connected.NewWallet(key).SendStoredPayment(context.Background(), client.NewFileStore("invoice-42.json"), payment, client.SubmitOptions{})
	fmt.Println(result.Status, result.Outcome, result.Height, err)
}

// This is the test vector of docs/api.md.
func ExampleTransfer() {
	key, chainID := client.DeriveKey([32]byte{1}), client.Hash{2}
	signed := client.Transfer{Sender: key.GetPublicKey(), Recipient: client.Address{3}, Amount: 5000, PaymentID: 7, ExpiresAt: 1800000000, MaxFee: 1}
	_ = signed.Reference.UnmarshalText([]byte("invoice 42"))
	id := signed.Sign(chainID, key)
	fmt.Printf("%s\n%s\n%x\n", signed.Sender, id, signed.Signature[:])
	// Output:
	// cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc
	// f72ae5b05fe3d51f63e1fbe8dbfc36e7214fc5da13c7e47588132870cb784554
	// a927ad96a81acd0912cc413987af0d48d4223f6ee2c26aad2a1ac8bc7c5e9d55415ddd623aabf3035b5e66773bb1241f7b5d917571d19d6ac479198586fcef07
}
