package client

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// envelopePrefixSize is the size of the flags byte and the length that precede each message of a stream.
const envelopePrefixSize = 5

// messageTransport sends each message of a submission stream in one write. The connect library writes
// a message's prefix and body separately, and HTTP/2 would send each as a packet of its own.
// It also limits the size of errors and reports the progress of downloads.
type messageTransport struct {
	http.RoundTripper
}

// RoundTrip implements http.RoundTripper.
func (t messageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isStream := strings.HasSuffix(request.URL.Path, bulrushv1connect.BulrushServiceSubmitStreamProcedure)
	if isStream {
		request = request.Clone(request.Context())
		request.Body = &messageReader{ReadCloser: request.Body}
	}
	response, err := convert.ErrorLimitTransport{RoundTripper: t.RoundTripper}.RoundTrip(request)
	switch onProgress, hasCallback := request.Context().Value(progressKey{}).(func()); {
	case err != nil || response.StatusCode != http.StatusOK:
	case isStream || strings.HasSuffix(request.URL.Path, bulrushv1connect.BulrushServiceSubmitBatchProcedure):
		response.Body = &envelopeReader{ReadCloser: response.Body}
	case hasCallback:
		response.Body = &progressReader{ReadCloser: response.Body, onProgress: onProgress}
	}
	return response, err
}

// messageReader returns no byte of a message until it has the whole message.
type messageReader struct {
	io.ReadCloser
	message bytes.Buffer
}

func (r *messageReader) Read(destination []byte) (int, error) {
	if r.message.Len() == 0 {
		if _, err := io.CopyN(&r.message, r.ReadCloser, envelopePrefixSize); err != nil {
			return 0, err
		}
		if _, err := io.CopyN(&r.message, r.ReadCloser, int64(binary.BigEndian.Uint32(r.message.Bytes()[1:]))); err != nil {
			return 0, err
		}
	}
	return r.message.Read(destination)
}
