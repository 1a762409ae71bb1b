import example.gavel.Client;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.Transaction;
import example.gavel.TransactionSpec;
import example.gavel.Worker;
import java.util.Map;

/** Places an order over two shards, twice, and ships it with a worker of its own. */
public class Order {
  public static void main(String[] arguments) {
    try (var client = new Client(); var worker = new Worker()) {
      worker.handle("parcels", attempt -> "shipped " + attempt.payload().as(String.class)).start();
      var tea = Map.of("item", "tea", "add", 3);
      var order = new TransactionSpec().key("order").part("shard-0", tea).part("shard-1", tea)
          .job(JobSpec.of("parcels", "tea").key("ship"));
      for (int call = 0; call < 2; call++) {
        if (client.transact(order).state() != Transaction.State.COMMITTED) {
          throw new IllegalStateException("the order has not committed");
        }
      }
      System.out.println(client.getJob("ship", Job.Wait.FINISHED).result().as(String.class));
    }
  }
}
