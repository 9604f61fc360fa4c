package mesh

import "io"

// ReadRoute reads the cleartext preamble of a connection, for a proxy that
// routes by it. Neither index is authenticated, and that of an observer is
// greater than any validator's.
func ReadRoute(reader io.Reader) (dialer, target int, err error) {
	encoded := make([]byte, preambleSize)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return 0, 0, err
	}
	decoded, reason := decodePreamble(encoded, supportedVersions)
	if reason != 0 {
		return 0, 0, reason
	}
	return int(decoded.dialer), int(decoded.target), nil
}
