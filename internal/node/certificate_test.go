package node

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func writeKeyPair(t *testing.T, certificatePath, keyPath string, serialNumber int64) {
	key, template := keys.Generate().ToEd25519(), &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	testutil.RequireNoError(t, errors.Join(certificateErr, keyErr,
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)))
}

func TestAPIFollowsARenewedCertificate(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		opened := &home.Home{Directory: t.TempDir()}
		opened.Config.API.TLSCertificateFile, opened.Config.API.TLSKeyFile = "certificate.pem", "key.pem"
		writeKeyPair(t, opened.GetPath("certificate.pem"), opened.GetPath("key.pem"), 1)
		config, err := loadTLSConfig(opened, slog.New(slog.DiscardHandler))
		testutil.RequireNoError(t, err)
		// The first renewal replaces only the certificate.
		for index, keyName := range []string{"other.pem", "key.pem"} {
			writeKeyPair(t, opened.GetPath("certificate.pem"), opened.GetPath(keyName), 2)
			time.Sleep(certificateReloadInterval)
			if served, err := config.GetCertificate(nil); err != nil || served.Leaf.SerialNumber.Int64() != int64(index+1) {
				t.Fatalf("after renewal %d the error is %v, or the serial number is not %d", index, err, index+1)
			}
		}
	})
}

func TestChangelogBeginsWithTheReleaseVersion(t *testing.T) {
	contents, err := os.ReadFile("../../CHANGELOG.md")
	testutil.RequireNoError(t, err)
	if _, releases, _ := strings.Cut(strings.Replace(string(contents), "\n## Unreleased\n", "", 1), "\n## "); !strings.HasPrefix(releases, ReleaseVersion) {
		t.Errorf("the first release is %.20q, expected %s", releases, ReleaseVersion)
	}
}
