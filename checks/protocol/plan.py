"""Holds a run to its plan, since a fault that never came shows nothing."""


def unmet(record):
    """Yields each kind of fault that the committee was not taken through, and each known bug that failed to show."""
    planned, met, under_way = set(), set(), None
    for e in record:
        if e["is"] == "plan":
            planned.update(e["names"])
        elif e["is"] == "fault":
            under_way = e["name"]
        elif e["is"] == "skipped":
            under_way = None
        elif e["is"] == "whole":
            met.add(under_way)
        elif e["is"] == "known bug" and not e["shown"]:
            yield f"bug {e['number']} did not show; if it is fixed, have its fault demand the promise"
        elif e["is"] == "known bug" and None in e["states"]:
            yield f"some node did not say how it was while bug {e['number']} showed: {e['states']}"
    for name in sorted(planned - met):
        yield f"the run did not get through the fault {name}"
