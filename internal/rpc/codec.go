package rpc

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxRequestElements limits the fields or objects of a request. An empty
// element takes 2 or 3 bytes on the wire and over 100 in memory, so the codecs
// count the elements before they decode.
const maxRequestElements = api.MaxSubmitCount + 16

var errTooManyElements = fmt.Errorf("the request has too many elements, expected at most %d transfers or %d addresses", api.MaxSubmitCount, api.MaxDepositAddresses)

// getElementLimit returns the limit for message, and whether its elements are addresses instead of objects.
func getElementLimit(message proto.Message) (limit int, hasAddresses bool) {
	if _, hasAddresses = message.(interface{ GetAddresses() []string }); hasAddresses {
		return api.MaxDepositAddresses + 16, true
	}
	return maxRequestElements, false
}

func toMessage(value any) (proto.Message, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}

// jsonCodec writes snake_case names and zero values, and rejects unknown fields.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets package connect reuse buffers.
func (jsonCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, err := toMessage(value)
	if err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.MarshalAppend(buffer, message)
}

func (jsonCodec) Unmarshal(data []byte, value any) error {
	message, err := toMessage(value)
	if err != nil {
		return err
	}
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if len(data) == 0 {
		return errors.New("the request body is empty, expected a JSON object such as {}")
	}
	if limit, hasAddresses := getElementLimit(message); countObjects(data) > limit || (hasAddresses && bytes.Count(data, []byte(",")) > limit) {
		return errTooManyElements
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		// The error quotes the input, which can have megabytes.
		return fmt.Errorf("%.300s", err.Error())
	}
	return nil
}

// countObjects returns the number of opening braces outside of strings. A reference can contain braces.
func countObjects(data []byte) (count int) {
	isInString := false
	for index := 0; index < len(data); index++ {
		switch data[index] {
		case '\\':
			index++
		case '"':
			isInString = !isInString
		case '{':
			if !isInString {
				count++
			}
		}
	}
	return count
}

// binaryCodec rejects unknown fields, because a response that ignored one could be wrong for its caller.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets package connect reuse buffers.
func (binaryCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, err := toMessage(value)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

func (binaryCodec) Unmarshal(data []byte, value any) error {
	message, err := toMessage(value)
	if err != nil {
		return err
	}
	limit, _ := getElementLimit(message)
	for remaining, fieldCount := data, 0; len(remaining) > 0; fieldCount++ {
		_, _, size := protowire.ConsumeField(remaining)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if fieldCount == limit {
			return errTooManyElements
		}
		remaining = remaining[size:]
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return rejectUnknownFields(message.ProtoReflect())
}

// rejectUnknownFields returns an error if message or a nested message has an unknown field. No request has a map.
func rejectUnknownFields(message protoreflect.Message) (err error) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, wireType, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("unknown field %d with wire type %d in %s", number, wireType, message.Descriptor().Name())
	}
	fields := message.Descriptor().Fields()
	for fieldIndex := 0; fieldIndex < fields.Len() && err == nil; fieldIndex++ {
		switch field := fields.Get(fieldIndex); {
		case field.Message() == nil || field.IsMap() || !message.Has(field):
		case field.IsList():
			for list, index := message.Get(field).List(), 0; index < list.Len() && err == nil; index++ {
				err = rejectUnknownFields(list.Get(index).Message())
			}
		default:
			err = rejectUnknownFields(message.Get(field).Message())
		}
	}
	return err
}
