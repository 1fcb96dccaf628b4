import java.net.CookieManager;
import java.net.URI;
import java.net.http.*;
import java.util.concurrent.Semaphore;

/** Reads each path that the server lists, eight at a time, with the platform's own jar. */
public class Reader {
    public static void main(String[] args) throws Exception {
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).cookieHandler(new CookieManager()).build();
        var slots = new Semaphore(8);
        for (var leg : client.send(get(args[0] + "/paths"), HttpResponse.BodyHandlers.ofString()).body().split("\n")) {
            for (var path : leg.split(" ")) {
                slots.acquire();
                client.sendAsync(get(args[0] + path), HttpResponse.BodyHandlers.discarding()).whenComplete((answer, error) -> slots.release());
            }
            slots.acquire(8);
            slots.release(8);
        }
    }

    static HttpRequest get(String url) {
        return HttpRequest.newBuilder(URI.create(url)).build();
    }
}
