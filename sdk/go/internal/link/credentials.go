package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// Every gateway's and replica's certificate is made out to this name. Checking it, and not the address, works for any address.
const tlsName = "replica.gavel.internal"

const checkCAsEvery = time.Second

// credentials are the cluster's CA and the caller's token, as far as there are any.
type credentials struct {
	ca    func() authorities
	token bearer
}

func newCredentials(o Options) (c credentials, err error) {
	caFile, tokenFile, token := cmp.Or(o.CAFile, os.Getenv("GAVEL_CA_FILE")), o.TokenFile, ""
	if tokenFile == "" {
		tokenFile, token = os.Getenv("GAVEL_TOKEN_FILE"), os.Getenv("GAVEL_TOKEN")
	}
	if caFile == "" {
		if tokenFile != "" || token != "" {
			err = errors.New("gavel: a token is never sent without TLS; give the CA file too")
		}
		return c, err
	}
	var ok bool
	if c.ca, ok = watch(caFile, parseCA); !ok {
		return c, fmt.Errorf("gavel: cannot read a certificate from %s; name the cluster's ca.pem", caFile)
	}
	if tokenFile != "" {
		c.token, ok = watch(tokenFile, parseToken)
	} else if token != "" {
		token, ok = parseToken([]byte(token))
		c.token = func() string { return token }
	}
	if !ok {
		// The path is not quoted, in case it is the token itself.
		return c, errors.New("gavel: cannot read the token; get one from `gavel token create`")
	}
	return c, nil
}

// dialOptions are for one connection, which lasts as long as ctx. If a CA that it was made under leaves the file,
// distrust is called: that one may have vouched for the other end, and a thief would never hang up.
func (c credentials) dialOptions(ctx context.Context, distrust context.CancelCauseFunc) []grpc.DialOption {
	if c.ca == nil {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	}
	trusted := c.ca()
	go func() {
		for checks := time.Tick(checkCAsEvery); trusted.areAmong(c.ca()); {
			select {
			case <-checks:
			case <-ctx.Done():
				return
			}
		}
		distrust(errDistrusted)
	}()
	config := &tls.Config{
		RootCAs:    trusted.pool(),
		ServerName: tlsName,
		MinVersion: tls.VersionTLS13,
		// The cheapest exchange of keys, since thousands of connections are made at once when a gateway fails.
		CurvePreferences: []tls.CurveID{tls.X25519},
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(grpccredentials.NewTLS(config))}
	if c.token != nil {
		options = append(options, grpc.WithPerRPCCredentials(c.token))
	}
	return options
}

// A bearer is a function, so that printing whatever holds it cannot show the token.
type bearer func() string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + b()}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }

var errDistrusted = errors.New("a CA has left the CA file since this connection was made")

type authorities []*x509.Certificate

func parseCA(text []byte) (cas authorities, ok bool) {
	// The parser would pass over the certificate that follows a byte order mark.
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil {
			cas = append(cas, ca)
		}
	}
	return cas, len(cas) > 0
}

func (cas authorities) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, ca := range cas {
		pool.AddCert(ca)
	}
	return pool
}

func (cas authorities) areAmong(others authorities) bool {
	return !slices.ContainsFunc(cas, func(ca *x509.Certificate) bool { return !slices.ContainsFunc(others, ca.Equal) })
}

func parseToken(text []byte) (string, bool) {
	token := bytes.TrimSpace(text)
	return string(token), len(token) > 0 && !bytes.ContainsFunc(token, func(r rune) bool { return r < '!' || r > '~' })
}

// watch returns a function that reads a file again, and whether it could be read now. While it is missing or makes no
// sense, as when it is being replaced, its last good contents stand.
func watch[T any](path string, parse func([]byte) (T, bool)) (func() T, bool) {
	path, _ = filepath.Abs(path)
	var mutex sync.Mutex
	var text []byte
	var value T
	latest := func() T {
		mutex.Lock()
		defer mutex.Unlock()
		if read, err := os.ReadFile(path); err == nil && !bytes.Equal(read, text) {
			if parsed, ok := parse(read); ok {
				text, value = read, parsed
			}
		}
		return value
	}
	latest()
	return latest, text != nil
}
