package config

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
)

func TestValidateArchiveSource(t *testing.T) {
	for source, isValid := range map[string]bool{
		"http://a.example:1": true, "https://user:secret@a.example/api": true, "https+srv://_api._tcp.example/api": true, "http+srv://a.example": true,
		"https+srv://user:secret@a.example": false, "https+srv://a.example:1": false, "ftp+srv://a.example": false, "https+srv://": false, "a.example": false,
	} {
		if err := validateArchiveSource(source); (err == nil) != isValid || (err != nil && strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s has the error %v, expected valid to be %t and no password", source, err, isValid)
		}
	}
}

func TestResolveArchiveSource(t *testing.T) {
	errMalformed := errors.New("a record is malformed")
	lookUpService := func(_ context.Context, service, protocol, name string) (string, []*net.SRV, error) {
		if service != "" || protocol != "" || name != "_api._tcp.example" {
			t.Errorf("looked up the service %q and protocol %q of %q", service, protocol, name)
		}
		return "", []*net.SRV{{Target: "a.example.", Port: 443}, {Target: "."}, {Target: "b.example.", Port: 8443}}, errMalformed
	}
	urls, err := ResolveArchiveSource(t.Context(), "https+srv://_api._tcp.example/api", lookUpService)
	if expected := []string{"https://a.example:443/api", "https://b.example:8443/api"}; !slices.Equal(urls, expected) || !errors.Is(err, errMalformed) {
		t.Errorf("resolved %q with error %v, expected %q with %v", urls, err, expected, errMalformed)
	}
	const plainURL = "https://c.example/"
	if urls, err := ResolveArchiveSource(t.Context(), plainURL, lookUpService); !slices.Equal(urls, []string{plainURL}) || err != nil {
		t.Errorf("resolved %s to %q with error %v, expected itself", plainURL, urls, err)
	}
}
