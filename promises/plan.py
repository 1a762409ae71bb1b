"""What every machine, and later the checker, works out alike from the seed: who runs where, and the timetable of faults."""

import random
from dataclasses import dataclass, field

FOUNDERS = [f"replica-{n}" for n in range(5)]
REPLICAS = [*FOUNDERS, "replica-5", "replica-6"]
POSTGRES_SHARDS = ["prepared-0", "reserve-0"]
KEY_RETENTION_S = 30
# The same load and faults as `crowd`, on embedded gateways that keep their default limit.
LIMITED_CROWD, MOST_EMBEDDED_STREAMS = "crowd_at_the_limit", 1024
CROWDS = ["crowd", LIMITED_CROWD]
SCENARIOS = ["faults", "members", "restore", "overload", "upgrade", "rolling", *CROWDS]
# How many streams that is, and how many machines it has to itself when they are namespaces.
CROWD, CROWD_MACHINES = 2100, 7
# Between steps: time to recover, and then to move the leadership to the next victim.
CALM_S, LEAD_S = 4, 1.5
# How long `gavel cluster reopen` waits, so that every key which a fast client can have used is in the past.
REOPEN_S = 12
# How long the load goes on after the last step.
LAST_CALM_S = 10
# The fewest that docs/operating/gateways.md ever asks for, and as many as the replicas, which once carried the crowd
# by themselves.
GATEWAYS, CROWD_GATEWAYS = 3, 5


def gateway_names(count):
    return [f"gateway-{n}" for n in range(count)]


def number(node):
    return int(node.rsplit("-", 1)[1])


def is_timed(key):
    return len(key) == 36 and key[14] == "7"


@dataclass
class Act:
    """Something done to a node by its own machine, from `begin` to `end` seconds into a step."""

    verb: str
    node: str
    begin: float
    end: float
    options: dict = field(default_factory=dict)
    # While all such acts of a step are in force, the step's stranded replicas and gateways reach no majority.
    strands: bool = False


@dataclass
class Step:
    name: str
    acts: list
    leader: str | None = None
    stranded: list = field(default_factory=list)
    members: list = field(default_factory=lambda: FOUNDERS)
    at: float = 0

    @property
    def end(self):
        return self.at + max(act.end for act in self.acts)

    @property
    def is_outage(self):
        return set(self.members) <= set(self.stranded)

    @property
    def loses_disks(self):
        return any(act.verb in ("wipe", "rollback") for act in self.acts)

    def strands(self, endpoint):
        return self.is_outage or endpoint in self.stranded

    def stops(self, node):
        """Whether the node's process is down or paused at some time in this step."""
        return any(act.node == node and act.verb not in ("cut", "unlink") for act in self.acts)


def _cut(node, others, end, strands=False, **options):
    return Act("cut", node, 0, end, {"others": others, **options}, strands)


def _leader_faults(a, b, c, d, e):
    others = [b, c, d, e]
    return [
        Step("kill the leader", [Act("kill", a, 0, 2)], a),
        Step("pause the leader", [Act("pause", a, 0, 8)], a),
        Step("cut the leader off, and restart it", [_cut(a, others, 4), Act("kill", a, 1, 4)], a),
        Step("cut off two", [_cut(node, [c, d, e], 6, True) for node in (a, b)], a, [a, b]),
        Step("deafen the leader", [_cut(a, others, 6, one_way=True)], a),
        Step("leave the leader one follower", [_cut(a, [c, d, e], 6)], a),
        Step("kill three", [Act("kill", node, 0, 4, strands=True) for node in (c, d, e)], a, FOUNDERS),
        Step("cut all apart", [_cut(node, FOUNDERS, 4, True) for node in FOUNDERS], None, FOUNDERS),
    ]


def _forgetful_majority(a, b, c, d, e, verb, **options):
    """Only a, b and c save some work. Then c forgets it, and is left with the two that never had it."""
    acts = [Act("copy", c, 0, 0), Act("kill", d, 0, 4), Act("kill", e, 0, 4)]
    acts += [
        Act("kill", a, 2.5, 7, strands=True),
        Act("kill", b, 2.5, 7, strands=True),
        Act(verb, c, 2.5, 7, options, True),
    ]
    return Step(f"a majority that has forgotten: {' '.join([verb, *options])}", acts, a, FOUNDERS)


def _disk_faults(a, b, c, d, e):
    copies = [Act("copy", a, 0, 0), Act("copy", b, 0, 0)]
    return [
        Step("power off two", [Act("power", node, 0, 3) for node in (a, b)], a),
        Step("wipe two", [Act("wipe", a, 0, 2), Act("wipe", b, 0, 2, {"reboot": True})], a),
        Step("roll back two", [*copies, Act("rollback", a, 2, 4), Act("rollback", b, 2, 4, {"reboot": True})], a),
        _forgetful_majority(a, b, c, d, e, "wipe", reboot=True),
        _forgetful_majority(a, b, c, d, e, "rollback"),
        _forgetful_majority(a, b, c, d, e, "rollback", reboot=True),
    ]


def _participant_faults(a, b, c, d, e):
    def on(verb, kind, replica, end, begin=0):
        return Act(verb, f"{kind}-{number(replica)}", begin, end)

    def everywhere(verb, end):
        return [
            on(verb, "shard", b, end),
            on(verb, "worker", b, end),
            on(verb, "worker", c, end),
            Act(verb, a, 0.3, end),
        ]

    old_disks = [on("copy", "shard", d, 0), on("swap_disk", "shard", d, 6, 2), on("swap_disk", "shard", e, 6, 2)]
    old_disks[-1].options = {"empty": True}
    return [
        Step("kill participants and the leader", [*everywhere("kill", 3), Act("kill", "postgres-0", 0, 2)], a),
        Step("pause participants and the leader", [*everywhere("pause", 6), Act("pause", "prepared-0", 0, 3)], a),
        Step("cut off the leader's machine", [_cut(a, REPLICAS, 6, whole_machine=True)], a),
        Step("shards on old and empty disks", old_disks + [Act("kill", name, 0, 2) for name in POSTGRES_SHARDS]),
    ]


def _storm(rng, a, b, c, d, e):
    """Short faults in quick succession, two at a time, so that they land in the middle of elections and of catching up."""
    acts = []
    for victims in [a, b, c], [d, e]:
        at = 0
        while at < 15:
            node, verb, end = rng.choice(victims), rng.choice(["kill", "pause", "cut"]), at + rng.uniform(0.6, 1.6)
            options = {"others": FOUNDERS, "one_way": rng.random() < 0.3} if verb == "cut" else {}
            acts += [Act("lead", node, at, at), Act(verb, node, at + rng.uniform(0, 0.4), end, options)]
            at = end + 0.2
    return Step("a storm", acts)


def _unlink(gateway, replicas, end, begin=0, strands=False, **options):
    return Act("unlink", gateway, begin, end, {"replicas": replicas, **options}, strands)


def _gateway_faults(rng, gateways):
    def drawn(index):
        (a, b, c, d, e), (g, h) = rng.sample(FOUNDERS, 5), rng.sample(gateways, 2)
        minority = [_cut(node, [c, d, e], 6, True) for node in (a, b)]
        return [
            Step("kill a gateway and the leader", [Act("kill", g, 0, 2), Act("kill", a, 0, 2)], a),
            Step("pause a gateway", [Act("pause", g, 0, 6)]),
            Step("stop a gateway", [Act("terminate", g, 0, 5)]),
            Step("cut a gateway off from every replica", [_unlink(g, REPLICAS, 6, strands=True)], None, [g]),
            Step(
                "leave a gateway with the minority",
                [*minority, _unlink(g, [c, d, e], 6, strands=True)],
                a,
                [a, b, g],
            ),
            Step(
                "deafen two gateways", [_unlink(g, REPLICAS, 4, one_way=True), _unlink(h, [a, b, c], 4, one_way=True)]
            ),
        ][index]

    return [drawn(index) for index in range(6)]


def _changes_of_home(rng, gateways):
    """Each gateway keeps losing three replicas, often only their answers, so it changes home with calls on their way."""
    acts = []
    for gateway in gateways:
        at = 0
        while at < 8:
            end = at + rng.uniform(0.4, 0.9)
            acts.append(_unlink(gateway, rng.sample(FOUNDERS, 3), end, at, one_way=rng.random() < 0.6))
            at = end + 0.2
    return Step("gateways keep changing home", acts)


def _overloaded(rng, gateways):
    """Shards are stopped throughout, so that work is being refused while homes fail."""
    names = "pause the leader", "cut off two", "kill three"
    steps = [step for step in _leader_faults(*rng.sample(FOUNDERS, 5)) if step.name in names]
    steps.append(_storm(rng, *rng.sample(FOUNDERS, 5)))
    steps += [_changes_of_home(rng, gateways) for _ in range(2 if gateways else 0)]
    for step in steps:
        step.acts.append(Act("pause", f"shard-{rng.randrange(len(FOUNDERS))}", 0, step.end))
    return steps


def _blackout(members, machines):
    acts = [Act("power", f"machine-{n}", 0, 2, strands=True) for n in range(machines)]
    return Step("power off everything", acts, None, members, members)


def _upgrade(machines):
    """Every process is killed under load, and starts on the new binary."""
    acts = [Act("power", f"machine-{n}", 0, 2, {"upgrade": True}, True) for n in range(machines)]
    return Step("power off everything, and start the new release", acts, None, FOUNDERS)


def _roll(name, release, replicas, gateways):
    """Restarts them on that release, one replica and one gateway at a time, beginning with the leader."""
    acts = [
        Act("terminate", node, 3 * turn, 3 * turn + 1, {"release": release})
        for nodes in (replicas, gateways)
        for turn, node in enumerate(nodes)
    ]
    return Step(name, acts, replicas[0])


def _rolling_upgrade(rng, faults, gateways):
    """Forward with faults half way, back, forward again, and then the raise and the loss of two disks."""
    first, back, again = (rng.sample(FOUNDERS, 5) for _ in range(3))
    return [
        _roll("roll some forward", "next", first[:2], gateways[:1]),
        *faults,
        Step("ask for the raise too soon", [Act("raise_too_soon", first[0], 0, 0)]),
        _roll("roll the rest forward", "next", first[2:], gateways[1:]),
        _roll("roll back", "this", back, gateways),
        _roll("roll forward again", "next", again, gateways),
        Step("raise the cluster version", [Act("raise_version", again[0], 0, 0)]),
        next(step for step in _disk_faults(*rng.sample(FOUNDERS, 5)) if step.name == "wipe two"),
    ]


def _changes_of_members():
    r0, r1, r2, r3, r4, r5, r6 = REPLICAS
    replace = [Act("retire", r1, 0, 0), Act("join", r5, 0, 8, {"replaces": r1}), Act("kill", r2, 0.3, 3)]
    second, last = [r0, r2, r3, r4, r5], [r2, r3, r4, r5, r6]
    return last, [
        Step("replace a dead replica, and kill the leader", replace, r2),
        Step(
            "add a replica, and pause the leader", [Act("join", r6, 0, 6), Act("pause", r3, 0.3, 3)], r3, members=second
        ),
        Step(
            "remove the leader, and kill another",
            [Act("leave", r0, 0, 6), Act("kill", r4, 0.2, 3)],
            r0,
            members=[r0, *last],
        ),
        Step("kill two founders", [Act("kill", r2, 0, 6), Act("kill", r3, 0, 6)], r2, members=last),
        Step("wipe a newcomer", [Act("wipe", r5, 0, 2)], r5, members=last),
    ]


def _disaster():
    first, *rest = FOUNDERS
    # A paused shard keeps transactions open in the backup, and half done at the disaster.
    lose = [Act("lose_all", node, 1, 5, strands=True) for node in rest] + [Act("restore", first, 1, 5, strands=True)]
    lose.append(Act("reopen", first, 5, 5 + REOPEN_S))
    return [
        Step("kill the leader", [Act("kill", first, 0, 2)], first),
        Step("back up", [Act("pause", "shard-1", 0, 3), Act("backup", first, 1, 4)]),
        Step("lose every replica, and restore", [Act("pause", "shard-2", 0.5, 3), *lose], stranded=FOUNDERS),
        Step("settle the doubts", [Act("settle", first, 0, 8)]),
        Step("pause the leader", [Act("pause", rest[0], 0, 3)], rest[0]),
    ]


def _crowded(rng, machines):
    """The wipe is last, since no other disk may be lost until those two have caught up."""
    everybody = [f"machine-{n}" for n in range(machines)]
    names = "kill the leader", "pause the leader", "cut off two", "kill three"
    steps = [next(step for step in _leader_faults(*rng.sample(FOUNDERS, 5)) if step.name == name) for name in names]
    leader = rng.choice(FOUNDERS)
    steps.append(Step("cut off the leader's machine", [_cut(leader, everybody, 4, whole_machine=True)], leader))
    rng.shuffle(steps)
    return [*steps, next(step for step in _disk_faults(*rng.sample(FOUNDERS, 5)) if step.name == "wipe two")]


def _add_gateways(steps, scenario, seed, gateways):
    """Leaves the other steps, their victims and their order as they are without gateways."""
    rng = random.Random(f"gateways {seed}")
    for act in (act for step in steps for act in step.acts if act.options.get("whole_machine")):
        act.options["others"] = act.options["others"] + gateways
    if scenario == "overload":
        return
    added = [*_gateway_faults(rng, gateways), _changes_of_home(rng, gateways)]
    # Only the founders are named, so in `members` and `restore` these come before the group changes or is lost.
    places = {"members": 5, "restore": 0}.get(scenario, len(steps) - 1)
    for step in added if scenario in ("faults", "crowd") else rng.sample(added, 2):
        steps.insert(rng.randint(0, places), step)


def timetable(scenario, seed, machines, gateway_count):
    """The steps in order, and who is a member after the last. `machines` leaves out the gateways' own."""
    gateways = gateway_names(gateway_count)
    rng = random.Random(seed)

    def drawn(family):
        return [family(*rng.sample(FOUNDERS, 5))[n] for n in range(len(family(*FOUNDERS)))]

    members, steps = FOUNDERS, drawn(_leader_faults) + drawn(_disk_faults) + drawn(_participant_faults)
    rng.shuffle(steps)
    steps.insert(rng.randrange(4), _storm(rng, *rng.sample(FOUNDERS, 5)))
    if scenario == "members":
        members, changes = _changes_of_members()
        steps = steps[:5] + changes
    if scenario == "upgrade":
        steps = [*steps[:4], _upgrade(machines + gateway_count), *steps[4:9]]
    if scenario == "rolling":
        steps = _rolling_upgrade(rng, steps[:4], gateways)
    if scenario == "overload":
        steps = _overloaded(rng, gateways)
    # The blackout is last so that no request is still in a socket when the final reads begin.
    steps = _disaster() if scenario == "restore" else [*steps, _blackout(members, machines + gateway_count)]
    if scenario in CROWDS:
        steps = _crowded(rng, machines)
    if gateways:
        _add_gateways(steps, scenario, seed, gateways)
    at = 8 if scenario in CROWDS else 5
    for step in steps:
        step.at = at
        at = step.end + CALM_S
    return steps, members
