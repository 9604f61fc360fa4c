package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"
)

func TestReaderDecodesEveryFieldType(t *testing.T) {
	reader := NewReader([]byte{7, 1, 1, 2, 1, 2, 3, 4, 1, 2, 3, 4, 5, 6, 7, 8, 0xac, 0x02, 2, 'o', 'k'})
	type fields struct {
		narrow   uint8
		flag     bool
		short    uint16
		medium   uint32
		wide     uint64
		variable uint64
		text     string
	}
	actual := fields{reader.ReadUint8(), reader.ReadBool(), reader.ReadUint16(), reader.ReadUint32(), reader.ReadUint64(), reader.ReadUvarint(300), string(reader.ReadPrefixed(2))}
	if expected := (fields{7, true, 0x0102, 0x01020304, 0x0102030405060708, 300, "ok"}); actual != expected || reader.Finish() != nil {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, reader.Err(), expected)
	}
	if encoded := AppendPrefixed(AppendCount(AppendBool(AppendBool(nil, true), false), 300), []byte("ok")); string(encoded) != "\x01\x00\xac\x02\x02ok" {
		t.Fatalf("encoded %x", encoded)
	}
}

func TestReaderRejectsMalformedFieldsAndStaysFailed(t *testing.T) {
	readAnyUvarint := func(reader *Reader) { reader.ReadUvarint(math.MaxUint64) }
	for name, testCase := range map[string]struct {
		encoded string
		read    func(*Reader)
	}{
		"trailing byte":          {"\x01\x02", func(reader *Reader) { reader.ReadUint8() }},
		"truncated integer":      {"\x01\x02\x03", func(reader *Reader) { reader.ReadUint32() }},
		"boolean of value 2":     {"\x02", func(reader *Reader) { reader.ReadBool() }},
		"negative size":          {"", func(reader *Reader) { reader.ReadBytes(-1) }},
		"truncated varint":       {"\x80", readAnyUvarint},
		"non-minimal varint":     {"\x81\x00", readAnyUvarint},
		"varint of 65 bits":      {"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02", readAnyUvarint},
		"varint above the limit": {"\x05", func(reader *Reader) { reader.ReadUvarint(4) }},
		"count beyond the input": {"\x02abc", func(reader *Reader) { reader.ReadCount(9, 2); reader.ReadBytes(3) }},
		"string above the limit": {"\x03abc", func(reader *Reader) { reader.ReadPrefixed(2) }},
	} {
		reader := NewReader([]byte(testCase.encoded))
		testCase.read(reader)
		err := reader.Finish()
		if !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
		if reader.ReadUint64() != 0 || reader.ReadCount(9, 0) != 0 || !errors.Is(reader.Err(), err) {
			t.Errorf("%s: a read after the failure returned data or replaced the error", name)
		}
	}
}

func TestAppendToAFieldDoesNotOverwriteTheInput(t *testing.T) {
	encoded := []byte("abcd")
	if field := append(NewReader(encoded).ReadBytes(2), 'x'); string(field) != "abx" || string(encoded) != "abcd" {
		t.Fatalf("field is %q and input is %q", field, encoded)
	}
}

func FuzzVariableWidthFieldsAreCanonical(f *testing.F) {
	f.Add([]byte{0xac, 0x02, 1, 'a'})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := NewReader(encoded)
		reencoded := AppendPrefixed(binary.AppendUvarint(nil, reader.ReadUvarint(math.MaxUint64)), reader.ReadPrefixed(1<<20))
		if reader.Finish() == nil && !bytes.Equal(reencoded, encoded) {
			t.Fatalf("%x encodes again as %x", encoded, reencoded)
		}
	})
}
