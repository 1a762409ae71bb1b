# Fresh seeds after the changes to old disks, restores, shards and jobs

Each range was named here before it ran, and carried on after a failure.

| code | first seed | of | result |
| --- | --: | --: | --- |
| f89d886 | 110,000,000 | 2,000 | |
| | 1,110,000,000 | 1,000 | |
| | 2,110,000,000 | 200 | |
| | 3,110,000,000 | 1,500 | |
| | 9,110,000,000 | 2,000 | |
