package link

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/logging"
)

const (
	devEndpoints            = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405"
	defaultKeepaliveTimeout = 250 * time.Millisecond
)

// Options has the fields of gavel.Options, which describes them and converts to it.
type Options struct {
	Endpoints        []string
	FixedEndpoints   bool
	Cluster          string
	CAFile           string
	TokenFile        string
	KeepaliveTimeout time.Duration
	Logger           *slog.Logger
	Zone             string
	SkipStreamLimit  bool
}

// complete fills in the defaults and checks the endpoints.
func (o Options) complete(hasTLS bool) (Options, error) {
	if len(o.Endpoints) == 0 {
		o.Endpoints = strings.Split(cmp.Or(os.Getenv("GAVEL_ENDPOINTS"), devEndpoints), ",")
	}
	var endpoints []string
	for _, given := range o.Endpoints {
		endpoint := strings.TrimPrefix(strings.TrimSpace(given), "http://")
		endpoint, needsTLS := strings.CutPrefix(endpoint, "https://")
		if needsTLS && !hasTLS {
			return o, fmt.Errorf("gavel: %q needs TLS; give the cluster's CA file", given)
		}
		if !isAddress(endpoint) {
			return o, fmt.Errorf("gavel: %q is not an address; write it as host:port", given)
		}
		if !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	o.Endpoints = endpoints
	o.FixedEndpoints = o.FixedEndpoints || os.Getenv("GAVEL_FIXED_ENDPOINTS") == "true"
	o.Cluster = cmp.Or(o.Cluster, os.Getenv("GAVEL_CLUSTER"))
	o.Zone = cmp.Or(o.Zone, os.Getenv("GAVEL_ZONE"))
	if o.FixedEndpoints {
		o.Zone = "" // It could not go where it was sent.
	}
	o.KeepaliveTimeout = cmp.Or(max(o.KeepaliveTimeout, 0), defaultKeepaliveTimeout)
	o.Logger = logging.Impatient(o.Logger)
	return o, nil
}

func isAddress(text string) bool {
	_, port, err := net.SplitHostPort(text)
	return err == nil && port != "" && !strings.Contains(text, "/")
}
