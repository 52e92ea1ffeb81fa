package vatkeep;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A request's result, as a future. To cancel it does not stop its call. */
public final class Reply<T> extends CompletableFuture<T> {
  Reply() {}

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
