package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRepeatedCreateGivesARecoveredKeyNoSigningState(t *testing.T) {
	directory, options := createHome(t, true)
	options.OmitSigningState = false
	_, err := Create(directory, options)
	testutil.RequireNoError(t, err)
	if files, _ := os.ReadDir(filepath.Join(directory, SigningDirectory)); len(files) != 0 {
		t.Errorf("the signing directory has %v, expected no file", files)
	}
}

func TestArchiveOfAnEarlierReleaseNeedsAnExplicitSetting(t *testing.T) {
	directory, _ := createHome(t, false)
	indexDirectory := filepath.Join(directory, accountIndexDirectory)
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(indexDirectory, 0o700), os.WriteFile(filepath.Join(indexDirectory, "file"), nil, 0o600),
		os.WriteFile(filepath.Join(directory, ConfigFile), nil, 0o600)))
	_, err := Open(directory)
	testutil.CheckErrorContains(t, err, "does not set storage.archive")
}
