# Java's and Node.js's clients were slow to find the cluster again

Found by two testers, on real processes.

| | cause | fix | before | after |
| --- | --- | --- | --: | --: |
| Java, after a gateway came back at another address under its name | the JVM keeps an answer for 30 s | the name is spelt in another mix of cases each second. The JVM's cache heeds case, and the DNS does not | 28.5 s | 0.3 s |
| 20 Node.js clients, after a cut of 9 s | every attempt that had timed out was kept, and together they made each address busy | a search keeps one, as the protocol says | 6.8 to 7.4 s | 0.8 and 1.1 s |

Shortening the JVM's cache would change it for the whole application, and JNDI's resolver ignores the hosts file. Neither was tried.

Tests: `test_java_setups.py` and `test_typescript_setups.py`.

## Cost

Java asks the resolver at up to one dial a second, and twice for a name that fails. A name of under five letters has too few spellings to outlast the cache, and a JVM whose cache ignored case would behave as before.
