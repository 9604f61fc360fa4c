package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/home"
)

// certificateReloadInterval is the age at which a handshake reads the API's certificate again.
const certificateReloadInterval = 10 * time.Second

// certificateSource follows the renewals of a certificate. It keeps the last valid pair, since the two files do not change at once.
type certificateSource struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
}

// loadTLSConfig returns nil if the API uses plain HTTP.
func loadTLSConfig(opened *home.Home, logger *slog.Logger) (*tls.Config, error) {
	settings := &opened.Config.API
	if settings.TLSKeyFile == "" {
		return nil, nil
	}
	source := &certificateSource{certificatePath: opened.GetPath(settings.TLSCertificateFile), keyPath: opened.GetPath(settings.TLSKeyFile), logger: logger}
	if err := source.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{GetCertificate: source.getCertificate, MinVersion: tls.VersionTLS12}, nil
}

func (s *certificateSource) loadCertificate() error {
	s.loadedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(s.certificatePath, s.keyPath)
	if err != nil {
		return fmt.Errorf("api.tls_certificate_file and api.tls_key_file: %w", err)
	}
	s.certificate = &certificate
	return nil
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) >= certificateReloadInterval {
		if err := s.loadCertificate(); err != nil {
			s.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return s.certificate, nil
}
