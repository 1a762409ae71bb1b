# The stock shard's --http answered any web page

A model listing what the documents admit found this in 0.2.0.

**How it showed.** A request with another site's `Host` and `Origin` got the stock, as a page would whose name resolves to loopback.

**Cause.** Only replicas and gateways checked those headers.

**Fix.** The shard uses the same two checks. As for a replica, `--insecure` allows any name. The adapter's and the relay's `--http` show only health and counts, are probed by name, and are left open.

**Cost.** A caller that reaches loopback by another name needs `--insecure`.

**Test.** `stock_shard_answers_any_web_page`.
