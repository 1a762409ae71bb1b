/** What a secured cluster needs. Files are read again at each connection attempt, so both can be rotated. */

import { readFileSync } from "node:fs";

export interface Credentials {
  /** The cluster's CAs. Without them, connections have no TLS. */
  caFile?: string;
  tokenFile?: string;
  token?: string;
}

export function credentialsFromEnvironment(): Credentials {
  const { GAVEL_CA_FILE, GAVEL_TOKEN_FILE, GAVEL_TOKEN } = process.env;
  return { caFile: GAVEL_CA_FILE, tokenFile: GAVEL_TOKEN_FILE, token: GAVEL_TOKEN };
}

/** Throws for whatever would make every connection fail. */
export function checkCredentials(credentials: Credentials): void {
  const { caFile } = credentials;
  if (readToken(credentials) && !caFile) throw new TypeError("a token is never sent without TLS; give caFile too");
  if (caFile) readAuthorities(caFile);
}

export function readToken({ tokenFile, token }: Credentials): string {
  const text = (tokenFile ? readFileSync(tokenFile, "utf8") : (token ?? "")).trim();
  if (!/^[!-~]*$/.test(text) || (tokenFile && !text)) {
    throw new TypeError(`${tokenFile ?? "token"} must hold one token from \`gavel token create\`, in ASCII or UTF-8`);
  }
  return text;
}

/** Each certificate in the file. */
export function readAuthorities(caFile: string): string[] {
  const text = readFileSync(caFile, "utf8").replaceAll("\r", "");
  const certificates = text.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g);
  if (!certificates) throw new TypeError(`${caFile} holds no certificate in PEM; it must be ASCII or UTF-8`);
  return certificates;
}

/** A file that is missing, or holds no CA, may only be half written. */
export function hasDroppedAuthority(caFile: string, trusted: readonly string[]): boolean {
  try {
    const current = readAuthorities(caFile);
    return trusted.some((authority) => !current.includes(authority));
  } catch {
    return false;
  }
}
