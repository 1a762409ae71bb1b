/** This file is CommonJS in both builds of the package, since that of CommonJS cannot have `import.meta`. */

/** A bundle that is an ES module has none. The path is spelt out here so that tools which trace a program's files see it. */
export const threadFile = typeof __dirname === "string" ? `${__dirname}/thread.js` : undefined;
