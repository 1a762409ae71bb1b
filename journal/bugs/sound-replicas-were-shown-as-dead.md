# Sound replicas were shown as dead, and lists needed a majority

A model acting as the person on call found all three.

| it saw | cause | fix | test |
| --- | --- | --- | --- |
| with a client's token, the status said "no answer" of sound replicas, and `--json` called them `missing` even for an admin | a replica that was no endpoint counted as one that had not answered | it is missing only if its address was asked, or the others have lost touch with it | `status_says_no_answer_of_sound_replicas` |
| a console that was opened by another name blamed the gateway's home when the gateway died | an unknown host was taken for the replica that had made the view | it names the host as the browser has it | `the_console_blames_no_sound_replica_for_a_dead_gateway` |
| five listing commands gave nothing with two of three replicas dead | they looked only for a replica that serves | they then ask the one that has applied most, and warn | `lists_need_a_majority` |

Such a list comes only once `--retry-for` has passed, so that an election does not make it stale.
