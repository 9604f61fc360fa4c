package rpc_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	benchmarkBatchCount = 1000
	streamedCount       = 100_000
)

// benchmarkNetwork is a devnet of real processes and one funded key.
type benchmarkNetwork struct {
	executable    string
	manifest      devnet.Manifest
	url           string
	network       *client.Network
	key           *client.Key
	nextPaymentID uint64
	// The blocks up to streamedHeight hold streamedCount transfers and the devnet's sample. finalID is among them.
	streamedHeight uint64
	finalID        client.Hash
}

func startBenchmarkNetwork(b *testing.B) *benchmarkNetwork {
	directory := b.TempDir()
	n := &benchmarkNetwork{executable: filepath.Join(directory, "bulrush")}
	testutil.RequireNoError(b, exec.Command("go", "build", "-o", n.executable, "../../cmd/bulrush").Run())
	basePort, err := devnet.FindFreePorts(3 * (devnet.DefaultValidatorCount + 1))
	testutil.RequireNoError(b, err)
	process := exec.Command(n.executable, "devnet", "--dir", directory, "--base-port", fmt.Sprint(basePort))
	process.Stderr = os.Stderr
	testutil.RequireNoError(b, process.Start())
	b.Cleanup(func() { _ = errors.Join(process.Process.Signal(os.Interrupt), process.Wait()) })
	testutil.WaitUntil(b, time.Minute, "the devnet is ready", func() bool {
		contents, err := os.ReadFile(filepath.Join(directory, devnet.ManifestFileName))
		return err == nil && json.Unmarshal(contents, &n.manifest) == nil
	})
	var genesisErr, keyErr error
	n.url = n.manifest.Validators[1].APIURL
	n.network, genesisErr = client.LoadGenesis(n.manifest.GenesisFile)
	n.key, keyErr = client.LoadKey(n.manifest.Accounts[0].KeyFile)
	testutil.RequireNoError(b, errors.Join(genesisErr, keyErr))
	loader := n.buildClientMethods(b, false)
	for range streamedCount / benchmarkBatchCount / 4 {
		transfers := n.signTransfers(4 * benchmarkBatchCount)
		testutil.RequireNoError(b, loader.submit(transfers))
		n.finalID = transfers[0].ComputeID(n.network.ChainID)
	}
	inspector, err := client.NewInspector(client.Config{Nodes: []string{n.url}})
	testutil.RequireNoError(b, err)
	defer inspector.Close()
	status, err := inspector.GetStatus(b.Context())
	testutil.RequireNoError(b, err)
	n.streamedHeight = uint64(status.FinalizedHeight)
	return n
}

func (n *benchmarkNetwork) signTransfers(count int) []client.Transfer {
	// The devnet has the clock of this host.
	transfers, expiresAt := make([]client.Transfer, count), uint64(time.Now().Add(n.network.Parameters.GetExpiryWindow()/2).Unix())
	for index := range transfers {
		transfers[index] = client.Transfer{
			Sender: n.key.GetPublicKey(), Recipient: n.manifest.Accounts[1].Address, Amount: 1,
			PaymentID: n.nextPaymentID, ExpiresAt: expiresAt, MaxFee: n.network.Parameters.TransferFee,
		}
		transfers[index].Sign(n.network.ChainID, n.key)
		n.nextPaymentID++
	}
	return transfers
}

// interfaceMethods are the timed operations of one way to reach a node.
type interfaceMethods struct {
	name                           string
	submit                         func([]client.Transfer) error
	lookup, getAccount, readBlocks func() error
}

func checkFinal(status string) error {
	if status != string(client.StatusFinal) {
		return fmt.Errorf("status is %q, expected final", status)
	}
	return nil
}

func (n *benchmarkNetwork) buildServiceMethods(b *testing.B, name string, isHTTP2 bool, option connect.ClientOption) interfaceMethods {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	ctx, service := b.Context(), bulrushv1connect.NewBulrushServiceClient(&http.Client{Transport: transport}, n.url, option)
	return interfaceMethods{
		name: name,
		submit: func(transfers []client.Transfer) error {
			response, err := service.Submit(ctx, connect.NewRequest(&bulrushv1.SubmitRequest{Transfers: convert.EncodeList(transfers, encodeTransfer)}))
			if err != nil {
				return err
			}
			return checkFinal(response.Msg.GetResults()[len(transfers)-1].GetStatus())
		},
		lookup: func() error {
			_, err := service.LookupTransfer(ctx, connect.NewRequest(&bulrushv1.LookupTransferRequest{Id: n.finalID.String()}))
			return err
		},
		getAccount: func() error {
			_, err := service.GetAccount(ctx, connect.NewRequest(&bulrushv1.GetAccountRequest{Address: n.key.GetPublicKey().String()}))
			return err
		},
		readBlocks: func() error {
			stream, err := service.StreamBlocks(ctx, connect.NewRequest(&bulrushv1.StreamBlocksRequest{Range: &bulrushv1.BlockRange{ToHeight: n.streamedHeight}}))
			if err != nil {
				return err
			}
			for stream.Receive() {
			}
			return errors.Join(stream.Err(), stream.Close())
		},
	}
}

func (n *benchmarkNetwork) buildClientMethods(b *testing.B, skipProofs bool) interfaceMethods {
	connected, err := client.New(client.Config{Nodes: []string{n.url}, Network: n.network, SkipProofs: skipProofs})
	testutil.RequireNoError(b, err)
	b.Cleanup(connected.Close)
	ctx := b.Context()
	return interfaceMethods{
		name: map[bool]string{false: "client", true: "client-no-proofs"}[skipProofs],
		submit: func(transfers []client.Transfer) error {
			return checkFinal(string(connected.SubmitMany(ctx, transfers, client.SubmitOptions{})[len(transfers)-1].Status))
		},
		lookup: func() error {
			_, err := connected.LookupTransfer(ctx, n.finalID, 0)
			return err
		},
		getAccount: func() error {
			_, err := connected.GetAccount(ctx, n.key.GetPublicKey())
			return err
		},
		readBlocks: func() (err error) {
			for _, err = range connected.StreamBlocks(ctx, client.BlockRange{To: client.Height(n.streamedHeight)}) {
			}
			return err
		},
	}
}

func (n *benchmarkNetwork) buildCommandMethods() interfaceMethods {
	runCommand := func(arguments ...string) error {
		return exec.Command(n.executable, append(arguments, "--node", n.url, "--json")...).Run()
	}
	return interfaceMethods{
		name: "command",
		submit: func(transfers []client.Transfer) error {
			return runCommand("transfer", "--key", n.manifest.Accounts[0].KeyFile, "--to", transfers[0].Recipient.String(), "--amount", "1")
		},
		lookup:     func() error { return runCommand("lookup", n.finalID.String()) },
		getAccount: func() error { return runCommand("account", n.key.GetPublicKey().String()) },
		readBlocks: func() error { return runCommand("blocks", "--to", fmt.Sprint(n.streamedHeight)) },
	}
}

// reportLatency reports percentiles of the operation that prepare returns. prepare itself is not timed.
func reportLatency(b *testing.B, name string, prepare func() func() error) {
	b.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			operation, start := prepare(), time.Now()
			testutil.RequireNoError(b, operation())
			latencies = append(latencies, time.Since(start))
		}
		slices.Sort(latencies)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*9/10].Seconds()*1000, "p90-ms")
	})
}

// BenchmarkInterfaces times each operation through each interface, one call at a time, on a devnet of 4 validators.
func BenchmarkInterfaces(b *testing.B) {
	n := startBenchmarkNetwork(b)
	for _, methods := range []interfaceMethods{
		n.buildServiceMethods(b, "grpc", true, connect.WithGRPC()), n.buildServiceMethods(b, "json", false, connect.WithProtoJSON()),
		n.buildClientMethods(b, true), n.buildClientMethods(b, false), n.buildCommandMethods(),
	} {
		for _, count := range []int{1, benchmarkBatchCount} {
			if count == 1 || methods.name != "command" {
				reportLatency(b, fmt.Sprintf("submit-%d/%s", count, methods.name), func() func() error {
					// The random delay keeps the submissions from aligning with the rounds.
					time.Sleep(rand.N(100 * time.Millisecond))
					transfers := n.signTransfers(count)
					return func() error { return methods.submit(transfers) }
				})
			}
		}
		// The pauses keep the reads below the node's rate limit.
		for _, read := range []struct {
			name      string
			operation func() error
			pause     time.Duration
		}{{"lookup", methods.lookup, time.Millisecond}, {"account", methods.getAccount, time.Millisecond}, {"stream", methods.readBlocks, 400 * time.Millisecond}} {
			reportLatency(b, read.name+"/"+methods.name, func() func() error {
				time.Sleep(read.pause)
				return read.operation
			})
		}
	}
}

func encodeTransfer(signed *client.Transfer) *bulrushv1.Transfer {
	return convert.EncodeTransfer((*transfer.Transfer)(signed))
}
