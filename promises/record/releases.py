"""Which release a run uses, and what its commands offer."""

from pathlib import Path

from .site import Site, command


def begin(site: Site) -> None:
    """Prepares a machine for its scenario's changes of release, if there are any."""
    if site.options.scenario == "upgrade":
        begin_on_the_old(site)
    elif site.options.scenario == "rolling":
        _begin_on(site, site.options.gavel)


def begin_on_the_old(site: Site) -> None:
    _begin_on(site, site.options.old_gavel)


def _begin_on(site: Site, binary: Path) -> None:
    """From now on `options.gavel` is a link, so that the next start of each of this machine's nodes follows it."""
    options, link = site.options, site.data / "release/gavel"
    link.parent.mkdir(parents=True)
    link.symlink_to(binary)
    options.new_gavel, options.gavel = options.gavel, link


def install(site: Site, release: str) -> None:
    """`this` is `--gavel`, and `next` is `--next-gavel`."""
    site.options.gavel.unlink()
    site.options.gavel.symlink_to({"this": site.options.new_gavel, "next": site.options.next_gavel}[release])


def install_the_new(site: Site) -> None:
    install(site, "this")
    site.note("upgraded")


async def offers(site: Site, *argv: str) -> bool:
    """Whether the help of a command names the last of these words.

    Older releases are checked too, to see checks fail.
    """
    *path, word = argv
    return word in (await command(site.options.gavel, *path, "--help", check=False))[1].split()
