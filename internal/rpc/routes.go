package rpc

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// route describes the calls of one path.
type route struct {
	class quota.Class
	// hasRequestStream is set if a call has many request messages.
	hasRequestStream bool
}

// GetPathClass returns the class of the requests for an HTTP path.
func GetPathClass(path string) quota.Class { return classifyPath(path).class }

func classifyPath(path string) route {
	switch path {
	case bulrushv1connect.BulrushServiceSubmitStreamProcedure:
		return route{class: quota.ClassPayment, hasRequestStream: true}
	case bulrushv1connect.BulrushServiceSubmitProcedure, bulrushv1connect.BulrushServiceSubmitBatchProcedure:
		return route{class: quota.ClassPayment}
	case bulrushv1connect.BulrushServiceGetStatusProcedure, "/" + grpchealth.HealthV1ServiceName + "/Check",
		"/healthz", "/readyz", "/readyz/voting":
		return route{class: quota.ClassStatus}
	case bulrushv1connect.BulrushServiceGetAccountProcedure, bulrushv1connect.BulrushServiceGetAccountProofsProcedure,
		bulrushv1connect.BulrushServiceGetCommitChainProcedure, bulrushv1connect.BulrushServiceFindAccountsProcedure,
		bulrushv1connect.BulrushServiceStreamCollectedProofsProcedure,
		bulrushv1connect.BulrushServiceLookupTransferProcedure, bulrushv1connect.BulrushServiceGetProofProcedure,
		bulrushv1connect.BulrushServiceGetGenesisProcedure, bulrushv1connect.BulrushServiceRequestFundsProcedure,
		bulrushv1connect.BulrushServiceListPeersProcedure, bulrushv1connect.BulrushServiceGetExpiryProofsProcedure,
		bulrushv1connect.BulrushServiceListTransitionsProcedure, bulrushv1connect.BulrushServiceSubmitChangeProcedure,
		bulrushv1connect.BulrushServiceListValidatorsProcedure, bulrushv1connect.BulrushServiceGetTransferParametersProcedure, "/", "/transfer":
		return route{class: quota.ClassQuery}
	case "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo",
		"/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo":
		return route{class: quota.ClassBulk, hasRequestStream: true}
	}
	return route{class: quota.ClassBulk}
}

// removedMethods holds the replacement of each method of an earlier release.
var removedMethods = map[string]string{
	"GetSignatures": "payment_id gives each payment its own id, so use LookupTransfer or GetProof",
	"ReadState":     "use GetAccount with with_proof, or GetAccountProofs",
}

// newRoutes serves methods, gRPC health and reflection, and config.Pages.
func newRoutes(methods *service, config *Config) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxRequestBytes), connect.WithInterceptors(callInterceptor{}),
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec{name: "json"}), connect.WithCodec(jsonCodec{name: "json; charset=utf-8"}),
		// Hashes and signatures do not compress, and compression would cost the node's CPU.
		connect.WithCompression("gzip", nil, nil))
	reflector := grpcreflect.NewStaticReflector(bulrushv1connect.BulrushServiceName, grpchealth.HealthV1ServiceName)
	routes := http.NewServeMux()
	routes.Handle(bulrushv1connect.NewBulrushServiceHandler(methods, options))
	for method, replacement := range removedMethods {
		routes.HandleFunc(http.MethodPost+" "+PathPrefix+method, func(writer http.ResponseWriter, request *http.Request) {
			err := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("%s was removed: %s", method, replacement))
			_ = connect.NewErrorWriter().Write(writer, request, err) // The client may have disconnected.
		})
	}
	routes.HandleFunc(http.MethodOptions+" "+PathPrefix, servePreflight)
	routes.Handle(grpcreflect.NewHandlerV1(reflector, options))
	routes.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	if config.IsReady != nil {
		routes.Handle(grpchealth.NewHandler(healthChecker(config.IsReady), options))
	}
	if config.Pages != nil {
		routes.Handle("/", config.Pages)
	}
	return routes
}

// healthChecker reports whether the node is ready.
type healthChecker func(context.Context) bool

// Check implements grpchealth.Checker.
func (isReady healthChecker) Check(
	ctx context.Context, request *grpchealth.CheckRequest,
) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != bulrushv1connect.BulrushServiceName {
		return nil, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("service is %.100q, expected none or %s", request.Service, bulrushv1connect.BulrushServiceName))
	}
	if isReady(ctx) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
}
