package keys

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Test 1 of RFC 8032, section 7.1.
const (
	seedHex      = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
	publicKeyHex = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
	signatureHex = "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155" +
		"5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"
	goldenFile = "{\n  \"version\": 1,\n  \"public_key\": \"" + publicKeyHex + "\",\n  \"seed\": \"" + seedHex + "\"\n}\n"
)

func TestKeyMatchesGoldenVectors(t *testing.T) {
	key, err := decodeKeyFile([]byte(goldenFile))
	if err != nil {
		t.Fatal(err)
	}
	if signature := key.Sign(nil); hex.EncodeToString(signature[:]) != signatureHex {
		t.Errorf("signature is %x, expected %s", signature, signatureHex)
	}
	if text := fmt.Sprintf("%+v", key); text != "private key of "+publicKeyHex {
		t.Errorf("key formats as %q", text)
	}
	path := filepath.Join(t.TempDir(), "key.json")
	if err := key.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := Generate().Save(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Save returned %v, expected fs.ErrExist", err)
	}
	if content, err := os.ReadFile(path); err != nil || string(content) != goldenFile {
		t.Errorf("file holds %q, error %v", content, err)
	}
	if _, err := Load(path); err != nil {
		t.Error(err)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, test := range []struct {
		content       string
		mode          fs.FileMode
		expectedError string
	}{
		{byteOrderMark + strings.ToUpper(strings.ReplaceAll(goldenFile, "\n", "\r\n")), 0o400, ""},
		{goldenFile, 0o640, "chmod 600"},
		{goldenFile, 0o604, "chmod 600"},
		{"", 0o600, "expected JSON"},
		{goldenFile + strings.Repeat(" ", maxFileBytes), 0o600, "limit"},
		{strings.Replace(goldenFile, ": 1,", ": 2,", 1), 0o600, "version is 2"},
		{strings.Replace(goldenFile, "9d61", "9d", 1), 0o600, "seed is not"},
		{strings.Replace(goldenFile, "9d61", "9d62", 1), 0o600, "but seed yields"},
	} {
		path := filepath.Join(t.TempDir(), "key.json")
		if err := errors.Join(os.WriteFile(path, []byte(test.content), 0o600), os.Chmod(path, test.mode)); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if (err == nil) != (test.expectedError == "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("error %v, expected %q", err, test.expectedError)
		}
	}
	if _, err := Load(filepath.Join(t.TempDir(), "absent")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error %v, expected fs.ErrNotExist", err)
	}
}

func FuzzDecodeKeyFile(f *testing.F) {
	f.Add([]byte(goldenFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		if key, err := decodeKeyFile(content); (key == nil) == (err == nil) {
			t.Fatalf("key %v with error %v", key, err)
		}
	})
}
