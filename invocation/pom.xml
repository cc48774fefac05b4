<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-invocation</artifactId>

  <dependencies>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-testing</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-continuation</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-store</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId></dependency>
    <dependency><groupId>com.github.ben-manes.caffeine</groupId><artifactId>caffeine</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk-trace</artifactId></dependency>
    <!-- The exporter sends through the JDK's HTTP client, which spares us OkHttp and Kotlin's library. -->
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-exporter-otlp</artifactId>
      <exclusions>
        <exclusion><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-sender-okhttp</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-sender-jdk</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>jul-to-slf4j</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-base</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-net</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-replication</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-cluster</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-continuation</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><groupId>io.github.ascopes</groupId><artifactId>protobuf-maven-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
