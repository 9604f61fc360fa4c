package keys

import (
	"io/fs"
	"testing"
)

func TestOnlyTheOwnerOrAMountedSecretsGroupHasAccess(t *testing.T) {
	for _, test := range []struct {
		mode            fs.FileMode
		ownerID, userID int
		expected        bool
	}{
		{0o600, 1000, 1000, true}, {0o440, 0, 1000, true}, {0o660, 0, 1000, true},
		{0o640, 1000, 1000, false}, {0o640, 0, 0, false}, {0o640, 1001, 1000, false}, {0o644, 0, 1000, false},
	} {
		if isPrivateMode(test.mode, test.ownerID, test.userID) != test.expected {
			t.Errorf("the result for %+v is wrong", test)
		}
	}
}
