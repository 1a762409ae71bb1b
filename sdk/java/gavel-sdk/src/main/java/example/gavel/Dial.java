package example.gavel;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Races a name's addresses, for the first whose process answers. gRPC would wait for ever at a paused one, which still
 * accepts connections. All but the look-up runs on the loop.
 */
final class Dial {
  /** How long an address has to answer before the next is tried beside it. */
  private static final long HEAD_START_MS = 100;

  private final Loop loop;
  private final Function<InetSocketAddress, ManagedChannel> connect;
  private final Consumer<ManagedChannel> onWinner;
  private final Consumer<Exception> onFailure;
  private final List<InetSocketAddress> untried = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private Future<?> timer;
  private boolean isOver;

  Dial(Loop loop, Function<InetSocketAddress, ManagedChannel> connect, Consumer<ManagedChannel> onWinner,
      Consumer<Exception> onFailure) {
    this.loop = loop;
    this.connect = connect;
    this.onWinner = onWinner;
    this.onFailure = onFailure;
  }

  void start(String address) {
    Loop.OTHERS.execute(() -> {
      try {
        List<InetSocketAddress> found = lookUp(address);
        loop.execute(() -> step(() -> {
          untried.addAll(found);
          tryNext();
        }));
      } catch (UnknownHostException | RuntimeException e) {
        loop.execute(() -> onFailure.accept(e));
      }
    });
  }

  /** Closes the winner too. */
  void close() {
    isOver = true;
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** In a random order, so that one that answers and cannot serve is not met every time. */
  private static List<InetSocketAddress> lookUp(String address) throws UnknownHostException {
    int colon = address.lastIndexOf(':');
    var found = new ArrayList<InetSocketAddress>();
    for (InetAddress host : lookUpAfresh(address.substring(0, colon))) {
      found.add(new InetSocketAddress(host, Integer.parseInt(address.substring(colon + 1))));
    }
    Collections.shuffle(found);
    return found;
  }

  /**
   * The JVM keeps an answer for 30 s, in which a gateway may come back at another address, and a library must not change
   * that for the whole process. Its cache heeds case, and the DNS does not, so the name is spelt anew each second.
   */
  private static InetAddress[] lookUpAfresh(String name) throws UnknownHostException {
    var spelt = new StringBuilder();
    long bits = Loop.now() / 1000;
    for (char letter : name.toCharArray()) {
      spelt.append((bits & 1) == 1 ? Character.toUpperCase(letter) : letter);
      bits >>= Character.isLetter(letter) ? 1 : 0;
    }
    try {
      return InetAddress.getAllByName(spelt.toString());
    } catch (UnknownHostException e) {
      // musl's hosts file heeds case too.
      return InetAddress.getAllByName(name);
    }
  }

  private void step(Runnable step) {
    try {
      if (!isOver) {
        step.run();
      }
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
  }

  private void tryNext() {
    Loop.cancel(timer);
    ManagedChannel channel = connect.apply(untried.remove(0));
    channels.add(channel);
    if (!untried.isEmpty()) {
      timer = loop.after(HEAD_START_MS, () -> step(this::tryNext));
    }
    watch(channel);
  }

  private void watch(ManagedChannel channel) {
    ConnectivityState state = channel.getState(true);
    // The last one left wins as it is, and its call then says why it fails.
    if (state == ConnectivityState.READY || channels.size() + untried.size() == 1) {
      isOver = true;
      channels.stream().filter(other -> other != channel).forEach(ManagedChannel::shutdownNow);
      onWinner.accept(channel);
    } else if (state == ConnectivityState.TRANSIENT_FAILURE) {
      channels.remove(channel);
      channel.shutdownNow();
      if (!untried.isEmpty()) {
        tryNext();
      }
    } else {
      channel.notifyWhenStateChanged(state, () -> step(() -> watch(channel)));
    }
  }
}
