package convert

import (
	"errors"
	"io/fs"
	"testing"
)

func TestInternalErrorOmitsDirectories(t *testing.T) {
	const expected = "internal: read accounts: input/output error"
	err := EncodeError(&fs.PathError{Op: "read", Path: "/srv/node/data/ledger/accounts", Err: errors.New("input/output error")})
	if err.Error() != expected {
		t.Errorf("the error is %q, expected %q", err, expected)
	}
}
