/** How to reach a cluster. Each option defaults to an environment variable. */

import { refuseOthers } from "../wire.js";
import {
  type Credentials,
  credentialsFromEnvironment,
  type LoadedCredentials,
  loadCredentials,
} from "./credentials.js";

export interface ConnectionOptions {
  /** The `host:port` of some gateways or replicas. By default `GAVEL_ENDPOINTS`, or else those of `gavel dev`. */
  endpoints?: readonly string[];
  /** Dial no addresses that the cluster lists, but only those. By default `GAVEL_FIXED_ENDPOINTS`. */
  fixedEndpoints?: boolean;
  /** The id of the only cluster to talk to. By default `GAVEL_CLUSTER`, or else that of the first to answer. */
  cluster?: string;
  /** Where this process is. By default `GAVEL_ZONE`. */
  zone?: string;
  /** How long a gateway may be silent before another is looked for. 250 by default. */
  keepaliveTimeoutMs?: number;
  /** By default from `GAVEL_CA_FILE`, and `GAVEL_TOKEN_FILE` or `GAVEL_TOKEN`. */
  credentials?: Credentials;
}

export type Settings = Required<ConnectionOptions> & { credentials: LoadedCredentials };

const DEV_ENDPOINTS = [7401, 7402, 7403, 7404, 7405].map((port) => `127.0.0.1:${port}`);

export function settingsOf(options: ConnectionOptions): Settings {
  const { GAVEL_ENDPOINTS, GAVEL_FIXED_ENDPOINTS, GAVEL_CLUSTER = "", GAVEL_ZONE = "" } = process.env;
  const {
    endpoints = GAVEL_ENDPOINTS ? GAVEL_ENDPOINTS.split(",") : DEV_ENDPOINTS,
    fixedEndpoints = GAVEL_FIXED_ENDPOINTS === "true",
    cluster = GAVEL_CLUSTER,
    zone = GAVEL_ZONE,
    keepaliveTimeoutMs = 250,
    credentials = credentialsFromEnvironment(),
    ...others
  } = options;
  refuseOthers(others);
  const loaded = loadCredentials(credentials);
  if (!Array.isArray(endpoints) || endpoints.length === 0) throw new TypeError("endpoints must list an address");
  if (!Number.isFinite(keepaliveTimeoutMs) || keepaliveTimeoutMs <= 0)
    throw new RangeError("keepaliveTimeoutMs must be above 0");

  const addresses = endpoints.map((endpoint) => addressOf(endpoint.trim(), credentials));
  return { endpoints: addresses, fixedEndpoints, cluster, zone, keepaliveTimeoutMs, credentials: loaded };
}

/** As the cluster would list it. */
function addressOf(endpoint: string, { caFile }: Credentials): string {
  if (endpoint.startsWith("https://") && !caFile) throw new TypeError(`${endpoint} needs the cluster's caFile`);
  const address = endpoint.replace(/^https?:\/\/|\/$/g, "");
  if (!/^[^/@]+:\d+$/.test(address) || !URL.canParse(`http://${address}`)) {
    throw new TypeError(`the endpoint "${endpoint}" is not of the form host:port`);
  }
  return address;
}
