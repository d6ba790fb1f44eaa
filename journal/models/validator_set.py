"""Compares rules for activating validator changes. validator-set-rules.md has the results.

A case has 4 to 7 voters of distinct members, up to a third of them lost, and an ordered list of up to three approved
changes. Each entering key is running, never starts, or has stopped after its nonce. Nothing fails during the
activations, which repeat until the set is stable. Every case is enumerated.
"""
import itertools

RUNNING, UNSTARTED, STOPPED = "running", "unstarted", "stopped"
MIN_VOTER_COUNT = 4


def has_quorum(voters):
    """voters maps each name to whether its key can vote."""
    return 3 * sum(voters.values()) > 2 * len(voters)


def apply_change(voters, change):
    kind, name, key_state = change
    changed = {other: is_live for other, is_live in voters.items() if other != name}
    if kind != "remove":
        changed[name] = key_state == RUNNING
    return changed


def activate_changes(voters, pending, rule):
    """Returns the next voters and the changes that remain pending."""
    remaining, applied_count = [], 0
    for change in pending:
        kind, _, key_state = change
        candidate = apply_change(voters, change)
        is_proved = kind == "remove" or key_state == RUNNING or key_state == STOPPED and not rule["fresh_nonce"]
        is_allowed = is_proved and len(candidate) >= MIN_VOTER_COUNT and (has_quorum(candidate) or not rule["confirmed_quorum"])
        is_blocked = rule["in_order"] and remaining or applied_count >= rule["max_change_count"]
        if is_allowed and not is_blocked:
            voters, applied_count = candidate, applied_count + 1
        else:
            remaining.append(change)
    return voters, remaining


def find_violation(voters, pending, rule):
    while True:
        next_voters, remaining = activate_changes(voters, pending, rule)
        if not has_quorum(next_voters):
            return "halt"
        if remaining == pending:
            break
        voters, pending = next_voters, remaining
    is_repair = lambda change: change[0] == "swap" and change[2] == RUNNING and not voters[change[1]]
    return "blocked" if any(map(is_repair, pending)) else None


def list_cases():
    key_states = (RUNNING, UNSTARTED, STOPPED)
    for voter_count in range(MIN_VOTER_COUNT, 8):
        changes = [("remove", name, None) for name in range(voter_count)]
        changes += [("swap", name, state) for name in range(voter_count) for state in key_states]
        changes += [("add", name, state) for name in (voter_count, voter_count + 1) for state in key_states]
        for lost_count in range((voter_count - 1) // 3 + 1):
            voters = {name: name >= lost_count for name in range(voter_count)}
            for change_count in (1, 2, 3):
                for pending in itertools.permutations(changes, change_count):
                    if len({name for _, name, _ in pending}) == change_count:
                        yield voters, list(pending)


def main():
    review = dict(fresh_nonce=False, confirmed_quorum=False, in_order=True, max_change_count=1)
    chosen = dict(fresh_nonce=True, confirmed_quorum=True, in_order=False, max_change_count=3)
    rules = {
        "one nonce, one change at a time, in order": review,
        "the same, skipping changes that wait": review | dict(in_order=False),
        "chosen": chosen,
        "chosen, one change at a time": chosen | dict(max_change_count=1),
        "chosen, without a confirmed quorum": chosen | dict(confirmed_quorum=False),
        "chosen, with one nonce": chosen | dict(fresh_nonce=False),
        "chosen, in order": chosen | dict(in_order=True),
    }
    cases = list(list_cases())
    print(f"case_count={len(cases)}")
    for name, rule in rules.items():
        violations = {"halt": [], "blocked": [], None: []}
        for voters, pending in cases:
            violations[find_violation(voters, pending, rule)].append((voters, pending))
        print(name)
        for kind in ("halt", "blocked"):
            print(f"  {kind}_count={len(violations[kind])}", *violations[kind][:1])


if __name__ == "__main__":
    main()
