import com.arjuna.ats.arjuna.common.ObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqJournalEnvironmentBean;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqObjectStoreAdaptor;
import com.arjuna.ats.internal.arjuna.utils.UuidProcessId;
import com.arjuna.common.internal.util.propertyservice.BeanPopulator;
import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.UserTransactionManager;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.postgresql.xa.PGXADataSource;

/**
 * The load of conformance/agents/go/transfers, under an embedded Narayana or Atomikos, whose log is synced.
 * Its arguments are the manager's name, its log's folder and two JDBC URLs. It stays up, so that the JVM stays warm:
 * each line of input is "CALLERS WARM_S MEASURED_S", and is answered with a line of JSON.
 */
public final class XaTransfers {
    private static final int ROWS = 100_000;
    private static final double SKEW = 0.99;
    private static final Map<XAResource, String> URLS = new ConcurrentHashMap<>();

    private XaTransfers() {}

    public static void main(String[] arguments) throws Exception {
        Logger.getLogger("").setLevel(Level.WARNING);
        var answers = System.out;
        System.setOut(System.err); // Atomikos prints its own messages there.
        String[] urls = Arrays.copyOfRange(arguments, 2, 4);
        var manager = arguments[0].equals("narayana") ? narayana(arguments[1]) : atomikos(arguments[1], urls);
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            double[] fields = Arrays.stream(line.split(" ")).mapToDouble(Double::parseDouble).toArray();
            answers.println(trial(manager, urls, (int) fields[0], fields[1], fields[2]));
        }
        System.exit(0);
    }

    /** The journal is faster than the default store, which makes a file for each transaction. */
    private static TransactionManager narayana(String folder) throws Exception {
        arjPropertyManager.getCoreEnvironmentBean().setNodeIdentifier("transfers");
        arjPropertyManager.getCoreEnvironmentBean().setProcessImplementationClassName(UuidProcessId.class.getName());
        arjPropertyManager.getCoordinatorEnvironmentBean().setTransactionStatusManagerEnable(false);
        for (String name : new String[] {"stateStore", "communicationStore"}) {
            BeanPopulator.getNamedInstance(ObjectStoreEnvironmentBean.class, name).setObjectStoreDir(folder);
        }
        var store = BeanPopulator.getDefaultInstance(ObjectStoreEnvironmentBean.class);
        store.setObjectStoreDir(folder);
        store.setObjectStoreSync(true);
        store.setTransactionSync(true);
        store.setObjectStoreType(HornetqObjectStoreAdaptor.class.getName());
        var journal = BeanPopulator.getDefaultInstance(HornetqJournalEnvironmentBean.class);
        journal.setStoreDir(folder + "/journal");
        journal.setAsyncIO(false);
        journal.setSyncWrites(true);
        journal.setSyncDeletes(false);
        journal.setBufferFlushesPerSecond(20_000);
        return com.arjuna.ats.jta.TransactionManager.transactionManager();
    }

    /** Atomikos enlists a connection only if it has been told how to recover that connection's database. */
    private static TransactionManager atomikos(String folder, String[] urls) throws Exception {
        System.setProperty("com.atomikos.icatch.log_base_dir", folder);
        System.setProperty("com.atomikos.icatch.max_actives", "-1");
        System.setProperty("com.atomikos.icatch.registered", "true");
        for (int side = 0; side < 2; side++) {
            String url = urls[side];
            Configuration.addResource(new XATransactionalResource("database" + side) {
                @Override
                protected XAResource refreshXAConnection() {
                    try {
                        return connect(url).getXAResource();
                    } catch (SQLException failure) {
                        throw new IllegalStateException(failure);
                    }
                }

                @Override
                public boolean usesXAResource(XAResource resource) {
                    return url.equals(URLS.get(resource));
                }
            });
        }
        var manager = new UserTransactionManager();
        manager.init();
        return manager;
    }

    private static XAConnection connect(String url) throws SQLException {
        var source = new PGXADataSource();
        source.setUrl(url);
        XAConnection connection = source.getXAConnection();
        URLS.put(connection.getXAResource(), url);
        return connection;
    }

    private static String trial(TransactionManager manager, String[] urls, int callers, double warm, double measured)
            throws Exception {
        double[] sums = new double[ROWS];
        for (int row = 0; row < ROWS; row++) {
            sums[row] = (row > 0 ? sums[row - 1] : 0) + Math.pow(row + 1, -SKEW);
        }
        var start = new AtomicLong();
        var total = new AtomicLong();
        var counted = new AtomicLong();
        var ready = new CyclicBarrier(callers, () -> start.set(System.nanoTime() + (long) (warm * 1e9)));

        Callable<Void> caller = () -> {
            var connections = new XAConnection[2];
            var additions = new PreparedStatement[2];
            for (int side = 0; side < 2; side++) {
                connections[side] = connect(urls[side]);
                additions[side] = connections[side].getConnection().prepareStatement("SELECT api.add(?, ?)");
            }
            ready.await();
            long end = start.get() + (long) (measured * 1e9);
            while (System.nanoTime() < end) {
                manager.begin();
                for (int side = 0; side < 2; side++) {
                    manager.getTransaction().enlistResource(connections[side].getXAResource());
                    int found = Arrays.binarySearch(sums, ThreadLocalRandom.current().nextDouble(sums[ROWS - 1]));
                    additions[side].setInt(1, found < 0 ? -found - 1 : found);
                    additions[side].setInt(2, 2 * side - 1);
                    additions[side].execute();
                }
                manager.commit();
                total.incrementAndGet();
                long now = System.nanoTime();
                if (now > start.get() && now < end) {
                    counted.incrementAndGet();
                }
            }
            for (XAConnection connection : connections) {
                connection.close();
            }
            return null;
        };

        var threads = Executors.newFixedThreadPool(callers);
        for (var ended : threads.invokeAll(Collections.nCopies(callers, caller))) {
            ended.get();
        }
        threads.shutdown();
        return String.format(Locale.ROOT, "{\"per_s\":%.1f,\"total\":%d}", counted.get() / measured, total.get());
    }
}
