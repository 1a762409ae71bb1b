/** This file is CommonJS in both builds of the package, since that of CommonJS cannot have `import.meta`. */

/** A bundle that is an ES module has none. */
export const folder = typeof __dirname === "string" ? __dirname : undefined;
