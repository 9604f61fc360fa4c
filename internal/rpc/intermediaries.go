package rpc

import (
	"net/http"
	"strings"

	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// setIntermediaryHeaders sets the response headers that browsers and reverse proxies need.
//
// A page of any origin may call the methods, because the API has no credentials. ListPeers and the
// status page are excluded: they would show a private node's peers to every page that its operator visits.
func setIntermediaryHeaders(header http.Header, request *http.Request) {
	path := request.URL.Path
	if !strings.HasPrefix(path, PathPrefix) {
		return
	}
	if request.ProtoMajor == 1 {
		// Otherwise nginx holds the messages of a stream until its buffer is full.
		header.Set("X-Accel-Buffering", "no")
	}
	if request.Header.Get("Origin") != "" && path != bulrushv1connect.BulrushServiceListPeersProcedure {
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Grpc-Status, Grpc-Message, Grpc-Status-Details-Bin")
	}
}

// servePreflight responds to the CORS request that a browser sends before a call.
func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Methods", http.MethodPost)
	header.Set("Access-Control-Allow-Headers", "*")
	header.Set("Access-Control-Max-Age", "7200")
	writer.WriteHeader(http.StatusNoContent)
}
