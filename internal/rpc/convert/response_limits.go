package convert

import (
	"fmt"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// MaxErrorBytes limits the JSON of an error, whose details take far more memory than bytes.
const MaxErrorBytes = 64 << 10

// ErrorLimitTransport limits the body of each unsuccessful response to MaxErrorBytes.
type ErrorLimitTransport struct {
	http.RoundTripper
}

// RoundTrip implements http.RoundTripper.
func (t ErrorLimitTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body = http.MaxBytesReader(nil, response.Body, MaxErrorBytes)
	}
	return response, err
}

// maxResponseElements is twice the number of messages in a page that ends with a block of 65,535 transfers.
const maxResponseElements = 1 << 18

// ResponseCodec is the protobuf codec with a limit on the elements of a message.
// An empty element takes 2 bytes on the wire and over 100 in memory.
type ResponseCodec struct{}

// Name implements connect.Codec.
func (ResponseCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (ResponseCodec) Marshal(value any) ([]byte, error) { return proto.Marshal(value.(proto.Message)) }

// Unmarshal implements connect.Codec.
func (ResponseCodec) Unmarshal(encoded []byte, value any) error {
	message := value.(proto.Message)
	if countElements(encoded, message.ProtoReflect().Descriptor()) > maxResponseElements {
		return fmt.Errorf("%w response: over %d elements", chain.ErrInvalid, maxResponseElements)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

// countElements counts the nested messages and the elements of lists, until the count exceeds
// maxResponseElements or a field is malformed. No message of the API is recursive.
func countElements(encoded []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(encoded) > 0 && count <= maxResponseElements {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		var contents []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			contents, _ = protowire.ConsumeBytes(encoded[tagSize:])
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil:
			count += 1 + countElements(contents, field.Message())
		case field.IsPacked():
			count += max(1, len(contents))
		case field.IsList():
			count++
		}
		encoded = encoded[size:]
	}
	return count
}
