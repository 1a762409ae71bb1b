package example.gavel;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.v1.Exchange.Hello;
import gavel.v1.Exchange.Replies;
import gavel.v1.Exchange.Request;
import gavel.v1.Exchange.Requests;
import gavel.v1.Types.Code;
import gavel.v1.Types.Problem;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.LoadBalancerRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.internal.PickFirstLoadBalancerProvider;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One Exchange with one gateway, on a connection of its own: its frames and its pings. See docs/reference/protocol/stream.md. */
final class Stream extends ClientCall.Listener<byte[]> {
  private static final int FULL_FRAME_BYTES = 256 << 10;
  private static final int FULL_FRAME_ITEMS = 4096;
  private static final int LARGEST_REPLY = 8 << 20;
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final MethodDescriptor<byte[], byte[]> EXCHANGE =
      MethodDescriptor.newBuilder(new Bytes(), new Bytes())
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("gavel.v1.Gavel/Exchange")
          .build();

  final String address;
  final long openedAt = Loop.now();
  final Map<Long, Call> inFlight = new LinkedHashMap<>();
  /** The CAs that it was checked against. */
  List<X509Certificate> authorities = List.of();
  /** From its Welcome, if it has had one. */
  String gateway;
  /** Why the gateway does not serve, while it does not. */
  Problem unavailable;
  /** When to start looking for another gateway, whether or not this one is silent. */
  long leaveAt = Long.MAX_VALUE;
  boolean isToldToGo;
  /** Its ping has gone unanswered for the keepalive timeout. */
  boolean isSilent;

  private final Link link;
  private final Queue<Request> queued = new ArrayDeque<>();
  private Dial dial;
  private ClientCall<byte[], byte[]> call;
  private Replies last;
  private ByteString pieces = ByteString.EMPTY;
  private boolean isClosed;
  private long sentAt;
  private boolean isExcused;
  private long unavailableAt;
  private long catchesUpUntil;
  private long waitingSince = -1;
  private long pingedAt = -1;
  private long roundTrip;
  private int emptyFrames;

  static {
    // A jar that is packed from several keeps one of gRPC's two lists of policies, and may lack the one that dials.
    if (LoadBalancerRegistry.getDefaultRegistry().getProvider("pick_first") == null) {
      LoadBalancerRegistry.getDefaultRegistry().register(new PickFirstLoadBalancerProvider());
    }
  }

  Stream(Link link, String address) {
    this.link = link;
    this.address = address;
  }

  void open(Credentials credentials, Hello hello) {
    Consumer<Exception> onFailure = e -> onClose(Status.fromThrowable(e), null);
    try {
      var headers = new Metadata();
      SslContext tls = credentials.usesTls() ? secure(credentials, headers) : null;
      dial = new Dial(link.loop, to -> connect(to, tls), channel -> greet(channel, headers, hello), onFailure);
      dial.start(address);
    } catch (IOException | RuntimeException e) {
      link.loop.execute(() -> onFailure.accept(e));
    }
  }

  private SslContext secure(Credentials credentials, Metadata headers) throws IOException {
    authorities = credentials.authorities();
    String token = credentials.token();
    if (!token.isEmpty()) {
      headers.put(AUTHORIZATION, "Bearer " + token);
    }
    return GrpcSslContexts.forClient().trustManager(authorities).protocols("TLSv1.3").build();
  }

  private ManagedChannel connect(InetSocketAddress to, SslContext tls) {
    var builder = NettyChannelBuilder.forAddress(to).disableRetry().executor(link.loop)
        .maxInboundMessageSize(LARGEST_REPLY).keepAliveTime(1, TimeUnit.MINUTES);
    return (tls == null ? builder.usePlaintext() : builder.sslContext(tls).overrideAuthority("replica.gavel.internal")).build();
  }

  private void greet(ManagedChannel channel, Metadata headers, Hello hello) {
    call = channel.newCall(EXCHANGE, CallOptions.DEFAULT);
    call.start(this, headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(Requests.newBuilder().addItems(Request.newBuilder().setHello(hello)).build().toByteArray());
  }

  void send(Request request) {
    if (queued.isEmpty()) {
      link.loop.after(Math.max(sentAt + spacing() - Loop.now(), 0), this::flush);
    }
    queued.add(request);
    emptyFrames = 0;
    waitingSince = waitingSince < 0 ? Loop.now() : waitingSince;
  }

  private void flush() {
    while (!isClosed && !queued.isEmpty()) {
      var frame = Requests.newBuilder();
      for (int bytes = 0; !queued.isEmpty() && bytes < FULL_FRAME_BYTES && frame.getItemsCount() < FULL_FRAME_ITEMS;) {
        bytes += queued.peek().getSerializedSize();
        frame.addItems(queued.remove());
      }
      call.sendMessage(frame.build().toByteArray());
      sentAt = Loop.now();
    }
  }

  /** Pings if one is due. If the tick is {@code late}, this process has not been running, and an answer may lie unread. */
  void tick(boolean isWaiting, long timeout, long late) {
    long now = Loop.now();
    // Never twice running, or a process that is always late would never leave.
    isExcused = late > timeout / 8 && !isExcused;
    isSilent = isSilent || !isExcused && hasFallenSilent(timeout);
    if (pingedAt < 0 && (isWaiting || waitingSince >= 0)) {
      waitingSince = waitingSince < 0 ? now : waitingSince;
      if (now - waitingSince >= pingInterval(timeout)) {
        pingedAt = now;
        call.sendMessage(new byte[0]);
      }
    }
  }

  /** When its next ping is due, or the answer to the last. That may have passed. */
  long dueAt(long timeout) {
    return pingedAt >= 0 ? pingedAt + timeToAnswer(timeout) : waitingSince >= 0 ? waitingSince + pingInterval(timeout) : 0;
  }

  private long pingInterval(long timeout) {
    long interval = unavailable == null ? Math.min(timeout / 2 << Math.min(emptyFrames, 10), 1000) : 1000;
    return Math.max(Math.max(interval, timeout / 2), pingAfter());
  }

  private long timeToAnswer(long timeout) {
    return Math.max(timeout / 2 + slack() + 2 * roundTrip, last.getIsMidFrame() ? 750 : 0);
  }

  boolean hasAnswered() {
    return last != null;
  }

  /** How long its ping has gone unanswered. */
  long silence() {
    return pingedAt < 0 ? -1 : Loop.now() - pingedAt;
  }

  private boolean hasFallenSilent(long timeout) {
    if (unavailable != null || Loop.now() < catchesUpUntil) {
      return isLongSilent(timeout);
    }
    return silence() >= timeToAnswer(timeout);
  }

  /** For so long that its calls must be given up. */
  boolean isLongSilent(long timeout) {
    long since = unavailable != null && inFlight.isEmpty() ? pingedAt : waitingSince;
    return silence() >= 750 && !isExcused && Loop.now() - since >= Math.max(1900, 3 * timeout / 2);
  }

  /** Takes the gateway's word on whether it serves. After an outage it has a backlog, and may be late for as long again. */
  void setUnavailable(Problem why) {
    long now = Loop.now();
    if (unavailable == null) {
      unavailableAt = now;
    } else if (why == null) {
      catchesUpUntil = now + Math.min(now - unavailableAt, 10_000);
    }
    unavailable = why;
  }

  /** How much longer everything takes, if the gateway's network is full. */
  long slack() {
    return Math.min(2 * spacing(), 1000);
  }

  private long spacing() {
    return last == null ? 0 : Math.min(Integer.toUnsignedLong(last.getFrameSpacingMs()), 1000);
  }

  /** It grows with the gateway's crowd. */
  long pingAfter() {
    return last == null ? 0 : Math.min(Integer.toUnsignedLong(last.getPingAfterMs()), 1000);
  }

  @Override
  public void onMessage(byte[] bytes) {
    if (isClosed) {
      return;
    }
    try {
      last = Replies.parseFrom(bytes);
      if (pingedAt >= 0) {
        roundTrip += (Math.min(silence(), 1000) - roundTrip) / 8;
      }
      pingedAt = -1;
      isSilent = false;
      waitingSince = link.hasParticipant() ? Loop.now() : -1;
      pieces = pieces.concat(last.getPiece());
      if (pieces.size() > LARGEST_REPLY) {
        throw new InvalidProtocolBufferException("its pieces are over 8 MiB");
      } else if (!last.getPiece().isEmpty() && !last.getIsMidFrame()) {
        last = Replies.parseFrom(pieces);
        pieces = ByteString.EMPTY;
      }
    } catch (InvalidProtocolBufferException e) {
      link.drop(this, GavelException.problem(Code.CODE_NO_QUORUM, "a frame from " + address + " is malformed: " + e));
      return;
    }
    emptyFrames = last.getItemsCount() == 0 && !link.hasParticipant() ? emptyFrames + 1 : 0;
    for (int i = 0; i < last.getItemsCount() && !isClosed; i++) {
      link.take(this, last.getItems(i));
    }
    last = last.toBuilder().clearItems().build();
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (isClosed) {
      return;
    }
    // After the first frame, the file may hold a new token.
    if (status.getCode() == Status.Code.UNAUTHENTICATED && last == null) {
      link.drop(this, GavelException.problem(Code.CODE_UNAUTHENTICATED, String.valueOf(status.getDescription())));
    } else {
      Object why = status.getCause() == null ? status.getDescription() : status.getCause();
      link.drop(this, GavelException.problem(Code.CODE_NO_QUORUM, "cannot reach " + address + ": " + why));
    }
  }

  /** Discards whatever has not been sent. */
  void close() {
    isClosed = true;
    queued.clear();
    if (dial != null) {
      dial.close();
    }
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        var bytes = new byte[stream.available()];
        stream.readNBytes(bytes, 0, bytes.length);
        return bytes;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
