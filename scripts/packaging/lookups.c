/* Linked into the static binary. A static glibc would load the modules that the machine's nsswitch.conf names, which
 * were built for another C library and can crash it. This keeps it to those that it has built in. */
#include <nss.h>

__attribute__((constructor)) static void use_built_in_lookups(void) {
    __nss_configure_lookup("hosts", "files dns");
    __nss_configure_lookup("passwd", "files");
}
