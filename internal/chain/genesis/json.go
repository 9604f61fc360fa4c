package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// maxJSONSize is several times the size of a genesis with chain.MaxValidators entries.
const maxJSONSize = 4 << 20

func checkFormatVersion(version int) error {
	if version == 0 {
		return fmt.Errorf("format_version is missing or 0, expected %d; this may be another kind of file", FormatVersion)
	}
	if version != FormatVersion {
		return fmt.Errorf("format_version is %d, but this build reads version %d", version, FormatVersion)
	}
	return nil
}

// decodeVersionedJSON applies fileio.DecodeJSON. It checks
// format_version first, so a newer file is reported as such.
func decodeVersionedJSON(encoded []byte, destination any) error {
	if len(encoded) > maxJSONSize {
		return fmt.Errorf("document has %d bytes, expected at most %d", len(encoded), maxJSONSize)
	}
	encoded, err := fileio.DecodeText(encoded)
	if err != nil {
		return err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(encoded, &header); err != nil {
		return describeJSONError(encoded, err)
	}
	if err := checkFormatVersion(header.FormatVersion); err != nil {
		return err
	}
	return describeJSONError(encoded, fileio.DecodeJSON(encoded, destination))
}

func describeJSONError(encoded []byte, err error) error {
	getLineNumber := func(offset int64) int {
		return 1 + bytes.Count(encoded[:min(int(offset), len(encoded))], []byte("\n"))
	}
	if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
		return fmt.Errorf("line %d: invalid JSON: %w", getLineNumber(syntaxError.Offset), err)
	}
	if typeError, found := errors.AsType[*json.UnmarshalTypeError](err); found {
		return fmt.Errorf("line %d: field %q cannot hold a JSON %s", getLineNumber(typeError.Offset), typeError.Field, typeError.Value)
	}
	return err
}
