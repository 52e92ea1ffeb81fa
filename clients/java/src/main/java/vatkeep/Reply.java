package vatkeep;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** A request's result, as a future. To cancel it does not stop its call. */
public final class Reply<T> extends CompletableFuture<T> {
  private final CompletableFuture<?> answer;
  /** It runs only once. */
  private final Runnable finish;
  private volatile boolean isAwaited;

  <A> Reply(CompletableFuture<A> answer, Function<A, T> read) {
    this.answer = answer;
    finish = new FutureTask<>(() -> answer
        .handle((it, error) ->
            error == null ? complete(read.apply(it)) : completeExceptionally(error))
        .exceptionally(this::completeExceptionally));
    answer.whenComplete(
        (it, error) -> (isAwaited ? Threads.SOCKETS : Threads.CALLBACKS).execute(finish));
  }

  /** One that a thread waits for does not queue behind other replies' callbacks. */
  private void hurry() {
    isAwaited = true;
    if (answer.isDone()) {
      finish.run();
    }
  }

  @Override
  public T join() {
    hurry();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    hurry();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    hurry();
    return super.get(timeout, unit);
  }

  /** Like join, but throws the VatkeepException itself. */
  public T await() {
    try {
      return join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof VatkeepException cause) {
        cause.fillInStackTrace();
        throw cause;
      }
      throw e;
    }
  }
}
