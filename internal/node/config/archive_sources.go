package config

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// serviceSuffix ends the scheme of a source whose host is the name of SRV records.
const serviceSuffix = "+srv"

func validateArchiveSource(source string) error {
	parsed, err := url.Parse(source)
	if err == nil && parsed.Hostname() != "" {
		switch scheme, isService := strings.CutSuffix(parsed.Scheme, serviceSuffix); {
		case scheme != "http" && scheme != "https":
		// Whoever forges a DNS response chooses the host, for which it can have a valid certificate.
		case isService && (parsed.User != nil || parsed.Port() != ""):
			return fmt.Errorf("URL is %q, expected no credentials and no port with the scheme %s", parsed.Redacted(), parsed.Scheme)
		default:
			return nil
		}
	}
	return fmt.Errorf("URL is %q, expected http://HOST:PORT, https://HOST:PORT, http+srv://NAME or https+srv://NAME", source)
}

// ServiceLookup is net.Resolver.LookupSRV.
type ServiceLookup func(ctx context.Context, service, protocol, name string) (string, []*net.SRV, error)

// ResolveArchiveSource returns the API URLs that a valid element of storage.archive_sources stands for: itself, or
// the targets of its SRV records by priority and weight. It can return URLs with an error, if some records are malformed.
func ResolveArchiveSource(ctx context.Context, source string, lookUpService ServiceLookup) (sourceURLs []string, _ error) {
	parsed, err := url.Parse(source)
	if err != nil {
		return nil, err
	}
	scheme, isService := strings.CutSuffix(parsed.Scheme, serviceSuffix)
	if !isService {
		return []string{source}, nil
	}
	_, records, err := lookUpService(ctx, "", "", parsed.Hostname())
	for _, record := range records {
		// The target "." means that there is no such service.
		if host := strings.TrimSuffix(record.Target, "."); host != "" {
			parsed.Scheme, parsed.Host = scheme, net.JoinHostPort(host, strconv.Itoa(int(record.Port)))
			sourceURLs = append(sourceURLs, parsed.String())
		}
	}
	return sourceURLs, err
}
