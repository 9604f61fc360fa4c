package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	// archiveSourceInterval is the time between two passes over an archive's gaps.
	archiveSourceInterval = 2 * time.Second
	archiveSourceTimeout  = time.Minute
)

// archiveSourceClient follows no redirect, by which an untrusted source could make the node call any address.
var archiveSourceClient = &http.Client{
	Transport: convert.ErrorLimitTransport{RoundTripper: newArchiveSourceTransport()},
	CheckRedirect: func(*http.Request, []*http.Request) error {
		return errors.New("the source responded with a redirect; storage.archive_sources must name the final URL")
	},
}

func newArchiveSourceTransport() *http.Transport {
	sourceTransport := http.DefaultTransport.(*http.Transport).Clone()
	sourceTransport.MaxResponseHeaderBytes = convert.MaxErrorBytes
	return sourceTransport
}

// getRecordReader returns nil unless the node is an archive.
func (n *node) getRecordReader() rpc.RecordReader {
	if !n.store.IsArchive() {
		return nil
	}
	return func(last chain.Height, count uint64, maxBytes int) ([][]byte, []byte) {
		page := catchup.ReadRecordPage(n.store, last, count, maxBytes)
		return page.Records, page.Certificate
	}
}

// runArchiveSources fills the gaps of an archive from the archives in storage.archive_sources.
func (n *node) runArchiveSources(ctx context.Context) error {
	for sources := n.home.Config.Storage.ArchiveSources; len(sources) != 0; {
		for _, source := range sources {
			n.fillGapsFromSource(ctx, source)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(archiveSourceInterval):
		}
	}
	return nil
}

// fillGapsFromSource resolves source in each pass, so a running archive finds those that were added to the DNS.
func (n *node) fillGapsFromSource(ctx context.Context, source string) {
	if len(n.store.ListArchiveGaps()) == 0 {
		return
	}
	sourceURLs, err := config.ResolveArchiveSource(ctx, source, net.DefaultResolver.LookupSRV)
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("cannot resolve a source of the archive", "error", err)
	}
	for _, sourceURL := range sourceURLs {
		n.fillGapsFrom(ctx, sourceURL)
	}
}

func (n *node) fillGapsFrom(ctx context.Context, sourceURL string) {
	parsed, _ := url.Parse(sourceURL) // The configuration is validated.
	logger := n.logger.With("source", parsed.Redacted())
	source := bulrushv1connect.NewBulrushServiceClient(archiveSourceClient, sourceURL, connect.WithCodec(convert.ResponseCodec{}),
		connect.WithReadMaxBytes(transport.MaxMessageSize), connect.WithAcceptCompression("gzip", nil, nil))
	backfill := catchup.BackfillConfig{
		Network: n.home.Network.GetLatest(), Verifier: sigverify.New(), Store: n.store, VerifyOutcomes: n.ledger.VerifyOutcomes,
	}
	// The timeout passes the turn to the next source. The blocks that have arrived by then are kept.
	turnContext, cancel := context.WithTimeout(ctx, archiveSourceTimeout)
	defer cancel()
	readPage := func(last chain.Height, count uint64) (catchup.RecordPage, error) {
		request := &bulrushv1.ReadRecordsRequest{LastHeight: uint64(last), Limit: count}
		response, err := source.ReadRecords(turnContext, connect.NewRequest(request))
		if err != nil {
			return catchup.RecordPage{}, err
		}
		return catchup.RecordPage{Records: response.Msg.GetRecords(), Certificate: response.Msg.GetCertificate()}, nil
	}
	for _, gap := range n.store.ListArchiveGaps() {
		storedCount, err := catchup.FillGap(backfill, gap, readPage)
		switch {
		case storedCount != 0:
			logger.Info("fetched blocks from another archive", "count", storedCount, "gaps", n.store.ListMissingHeights().String())
		case err != nil && ctx.Err() == nil && !errors.Is(err, blockstore.ErrNoGap):
			logger.Warn("cannot fetch blocks from another archive", "error", err)
		}
	}
}
