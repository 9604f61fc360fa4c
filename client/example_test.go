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
	_ = signed.Reference.UnmarshalText([]byte("invoice 7"))
	id := signed.Sign(chainID, key)
	fmt.Printf("%s\n%s\n%x\n", signed.Sender, id, signed.Signature[:])
	// Output:
	// cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc
	// f0b46ccb1c54af6532d009d4fb44f0e22f6d10ac3f6026563047f5311d2993f1
	// 0ee9888e38718c223b1321c02fb9030cb12c42e8d25182ec16367afc3e34fdb21c54dd88171150339f0a1b281f5fc4dea9f9932a71c30af7cc12e986b4e47f02
}
