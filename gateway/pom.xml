<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-gateway</artifactId>

  <dependencies>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-testing</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-invocation</artifactId></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-codec-http</artifactId></dependency>
    <dependency><groupId>org.apache.httpcomponents.client5</groupId><artifactId>httpclient5</artifactId><version>5.6.4</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <!-- AWS's own signer, so that signatures are tested against code that shares nothing with ours. -->
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-fileupload2-core</artifactId><version>2.0.0-M5</version></dependency>
    <dependency><groupId>software.amazon.awssdk</groupId><artifactId>http-auth-aws</artifactId><version>2.59.7</version><scope>test</scope></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-base</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><groupId>io.github.ascopes</groupId><artifactId>protobuf-maven-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
