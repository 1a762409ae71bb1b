package link

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	devEndpoints    = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405"
	defaultPatience = 250 * time.Millisecond
)

// Options has the fields of gavel.Options, which describes them and converts to it.
type Options struct {
	Endpoints []string
	Cluster   string
	Patience  time.Duration
	Logger    *slog.Logger
}

// complete fills in the defaults and checks the endpoints.
func (o Options) complete() (Options, error) {
	if len(o.Endpoints) == 0 {
		o.Endpoints = strings.Split(cmp.Or(os.Getenv("GAVEL_ENDPOINTS"), devEndpoints), ",")
	}
	var endpoints []string
	for _, given := range o.Endpoints {
		endpoint := strings.TrimPrefix(strings.TrimSpace(given), "http://")
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" || strings.Contains(endpoint, "/") {
			return o, fmt.Errorf("gavel: %q is not an address; write it as host:port", given)
		}
		if !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	// Each process has its own order, so a failed replica's streams spread over all the others.
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return Options{
		Endpoints: endpoints,
		Cluster:   cmp.Or(o.Cluster, os.Getenv("GAVEL_CLUSTER")),
		Patience:  cmp.Or(max(o.Patience, 0), defaultPatience),
		Logger:    cmp.Or(o.Logger, slog.Default()),
	}, nil
}
