"""Which release a run uses, and what its commands offer."""

from .site import Site, command


def begin_on_the_old(site: Site) -> None:
    """From now on `options.gavel` is a link, so that every node's next start follows it. It leads to `--old-gavel`."""
    options, link = site.options, site.data / "release/gavel"
    link.parent.mkdir(parents=True)
    link.symlink_to(options.old_gavel)
    options.new_gavel, options.gavel = options.gavel, link


def install_the_new(site: Site) -> None:
    site.options.gavel.unlink()
    site.options.gavel.symlink_to(site.options.new_gavel)
    site.note("upgraded")


async def offers(site: Site, *argv: str) -> bool:
    """Whether the help of a command names the last of these words.

    Older releases are checked too, to see checks fail.
    """
    *path, word = argv
    return word in (await command(site.options.gavel, *path, "--help", check=False))[1].split()
