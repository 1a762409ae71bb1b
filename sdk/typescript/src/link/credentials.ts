/** What a secured cluster needs. Files are read again at each connection attempt, so both can be rotated. */

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { refuseOthers } from "../wire.js";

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

/** With what each file held when it was last readable. */
export interface LoadedCredentials extends Credentials {
  authorities?: string[];
}

/** Throws for whatever would make every connection fail. */
export function loadCredentials({ caFile, tokenFile, token, ...others }: Credentials): LoadedCredentials {
  refuseOthers(others);
  const firstToken = readToken({ tokenFile, token });
  if (firstToken && !caFile) throw new TypeError("a token is never sent without TLS; give caFile too");
  // The program may change its directory later.
  return {
    caFile: caFile ? resolve(caFile) : undefined,
    tokenFile: tokenFile ? resolve(tokenFile) : undefined,
    token: firstToken,
    authorities: caFile ? readAuthorities(caFile) : undefined,
  };
}

/** Reads the files again each time. One that is missing or holds nothing of use may only be half written. */
export class CredentialFiles {
  readonly #last: LoadedCredentials;

  constructor(loaded: LoadedCredentials) {
    this.#last = { ...loaded };
  }

  token(): string | undefined {
    try {
      this.#last.token = readToken(this.#last);
    } catch {
      // The last stands.
    }
    return this.#last.token;
  }

  /** Absent without TLS. */
  authorities(): string[] | undefined {
    try {
      if (this.#last.caFile) this.#last.authorities = readAuthorities(this.#last.caFile);
    } catch {
      // The last stand.
    }
    return this.#last.authorities;
  }
}

function readToken({ tokenFile, token }: Credentials): string {
  const text = (tokenFile ? readTokenFile(tokenFile) : (token ?? "")).trim();
  if (!/^[!-~]*$/.test(text) || (tokenFile && !text)) {
    throw new TypeError(`${tokenFile ?? "token"} must hold one token from \`gavel token create\`, in ASCII or UTF-8`);
  }
  return text;
}

function readTokenFile(path: string): string {
  try {
    return readFileSync(path, "utf8");
  } catch (error) {
    // Without the path, which may be the token itself, given by mistake.
    throw new TypeError(`tokenFile cannot be read: ${(error as NodeJS.ErrnoException).code}`);
  }
}

/** Each certificate in the file. */
function readAuthorities(caFile: string): string[] {
  const text = readFileSync(caFile, "utf8").replaceAll("\r", "");
  const certificates = text.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g);
  if (!certificates) throw new TypeError(`${caFile} holds no certificate in PEM; it must be ASCII or UTF-8`);
  return certificates;
}
