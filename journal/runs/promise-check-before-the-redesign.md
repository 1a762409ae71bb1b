# The promise check before the redesign for speed

The seeds were named before any run: **7321** for the scenarios and incidents on b181c83, and **7322** for any repeat. The runs that try the harness itself use CI's seed, 1.
